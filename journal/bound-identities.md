# Identities that do not depend on a guess

**Problem.** Six known issues had one cause: a request or a certificate did not say who or what it belonged to, and the receiver guessed from an address, a number, its own
region or a clock. Each had an expected-failure test. Each design below replaces its guess.

## The cluster of a client or a joining node

| Option | Result |
| --- | --- |
| Compare two endpoints for 300 ms (14cca3b) | Deleted. It fails if the other cluster answers first twice, or alone. |
| `certs ca` chooses the cluster ID | Rejected. A second `init` or a restore with that authority would create two clusters with one ID. |
| `init` claims the authority in `ca.crt` | Rejected. The copies on other machines do not change, and the certificates of the nodes precede `init`. |
| A setting, else the certificate, else its authority | Undone. An authority that signs for two clusters identifies neither, no party can detect that, and a restore usually reuses the authority. |
| Every cluster refuses certificates that name none, from a feature level on | Rejected. The last restart of a rolling upgrade would stop all running clients, when there is no way back. |
| Only clusters that this version creates refuse them | Undone. Two older clusters with one authority still answered each other's etcd clients. |
| Each upgraded node refuses them at once | Chosen. 14cca3b accepts the new certificates, so they precede the upgrade. A forgotten client shows at the first node, while the others still serve it. |
| A setting, else the certificate, else a refusal | Chosen. |

Nodes enforce it for clients without the Go library. A restored cluster accepts neither the header nor loopback in place of the certificate:
the Go client of 14cca3b sends the ID of the first node that answers, and no earlier client of such a cluster exists. `status` is exempt, because it names its cluster and is the way to learn the ID. A founding node is identified by its disk ID in the initial directory, so
`join` can stay in the settings during `init`. A joining node still asks its endpoint first: another cluster may run 7bd288b, which ignores the header.

## Retries of a principal

A request ID was hashed with the principal's number, which a recovery of the root can lose. The name cannot be lost, but every node must switch at the same request.

| Option | Result |
| --- | --- |
| Switch at the feature level | Rejected. Two attempts on either side of the change have different hashes. |
| Switch at a deadline that the root records | Rejected. A node that is cut off does not learn it. |
| The record of each new principal says that it is scoped by name | Chosen. A node that knows the principal knows its scope. |

Earlier principals keep the number for good. With the hash of the number for all, `TestRetryUnderLostPrincipalIDAppliesOnce` counts the increment twice.

A recovery whose survivors precede the end of the upgrade can still lose such a principal, which a cut-off node keeps serving.

| Option | Result |
| --- | --- |
| Refuse its writes for 65 s after the recovery, below the level | Failed in all three cases of `TestRetryAfterRecoveryDuringUpgradeAppliesOnce`: the cut-off node outlasts the 65 s, and the level ends the refusal early. |
| Retry with each former ID | Rejected. Only the cut-off node knows it. |
| Record in the root which nodes have the epoch | Rejected. 14cca3b would drop that state. |
| Let the advertisement of the level prove that a node has the epoch | Chosen. The recovery discards earlier advertisements, no principal is created until the level is enabled, and the 65 s start then. |

The root cannot tell a recovery during the upgrade from an old one, so any recovered cluster pays that wait once.

## The region of a grant

A node cannot tell a first attempt from a retry, so the lease ID must be a function of the request alone.

| Option | Result |
| --- | --- |
| Search the other regions (14cca3b) | Deleted. A partition hides the first lease. |
| A grant without a region goes to a fixed one | Rejected. The API of 14cca3b let a client name the region only in its retries, which would then grant a second lease without any fault. |
| The same, and ignore the header | Rejected. All leases of released Go clients would depend on one region. |
| Reject a grant that has a request ID and no region | Chosen. It needs no feature level, because 14cca3b honours the header. |

The Go client of 14cca3b names the region only after an unknown outcome, so its first attempt gets that code and has no effect.

## Pin names

[Two earlier designs](bugs/tenant-takes-or-detects-pin-names.md) failed: a mandatory prefix broke released programs, and a lookup of the caller's own name first gave readers another snapshot.
The chosen rule makes a name unique for each key instead of each principal. A reader to which a tenant passes a name finds the only pin that has it on those keys, and a conflict
shows only a pin that the creator may read. The stored name stays unique (`~PRINCIPAL//NAME`), so retention, recovery and the stored format are unchanged. Administrators of all keys
delete only by that name: a repeated `pin delete NAME` must not reach the pin of a tenant. The administrator of a wider prefix has the same hazard, so its deletion
needs the full name while it administers two namesakes.

Listing the partly readable pins was tried and undone, because it changes what released programs list. `verify` asks for the one pin by name instead.

## Certificates of a decommissioned node

The root cannot tell an unused certificate from a clock ahead from one that was issued after the decommission. Only a value that is unknown before the decommission can.

| Option | Result |
| --- | --- |
| Revoke through the highest generation seen | Rejected. An unused certificate can have a higher one. |
| A minimum generation that the operator enters | Rejected. A value that is too high survives the next decommission. |
| Accept exactly one incarnation, which the decommission chooses | Chosen. It replaces the issue time in the same field, so 14cca3b accepts the certificate and no message changes. |

The cost is one flag when a name is used again.

## The exact rules for naming a cluster and revoking a certificate

| `cutline`, the Go client or a joining node | Its cluster is |
| --- | --- |
| With `--cluster-id` or `Config.ClusterID` | That one. It must equal the one in the certificate, if any. |
| With a certificate from `cutline certs ... --cluster-id ID` | That one. Other clusters refuse the certificate as `UNAVAILABLE`, with any client. |
| Otherwise, with all endpoints on loopback | That of the first node that answers. A joining node exits 2 if its `--join` endpoints name different clusters. |
| Otherwise | Unknown: it exits 2. `init`, its nodes and `status` need no ID. |

Renewals keep the cluster of a certificate, which is stored in `--dir` as `client-NAME.cluster` or `node-NAME.cluster`; `--cluster-id ''` removes it. Another tool adds the URI `cutline:cluster:ID`.

Nodes refuse a client certificate that names no cluster, as `UNAVAILABLE`, in these cases:

| Cluster | Refuses |
| --- | --- |
| [Restored](../docs/bulk.md#restoring-a-cluster) | Every request, also on loopback. No certificate of its source is valid in it, and none of its own in the source. |
| Any other | gRPC and etcd calls from outside loopback that lack the header `cutline-cluster-id` |

The revocation is a line `cutline-generation ROLE NAME N` before the certificates in `ca.crt`, which survives a rotation. It refuses each certificate of that name without the
URI `cutline:generation:M`, with M ≥ N, as a subject alternative name. With another tool, add both yourself.

The end of a [decommission](../docs/placement.md#removing-a-node) revokes every certificate of that node's name, whatever its times. Each node
refuses them on all its ports, and closes their connections, once it has [fetched the directory](../docs/security.md#when-a-change-takes-effect). A node that has only lost its disk
keeps its certificate.

A node that tries to join under that name exits with code 2, and prints the name's next *incarnation*, a number that the decommission chose. To use the name again,
run `cutline certs node NAME --host ... --incarnation N`. Renewals keep the number, which is stored in `--dir` as `incarnation-NAME`. With another tool, add the URI
`cutline:issued-at:N` as a subject alternative name.
