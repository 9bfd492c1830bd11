# A running client switched to another cluster

**Found by** independent testing of the clients at 7bd288b.

**Symptom.** After a dead node's address had passed to a node of another cluster, a client wrote 8 acknowledged puts there. A node with an emptied
disk joined that cluster too, and retired its node of the same name.

**Cause.** Only the direct reads of large scans compared cluster IDs.

**Fix.** The first response of a stream names the cluster, and the client sends no operation before it. A gRPC channel reconnects unseen, so each call
carries the expected ID, and the node refuses a mismatch before it checks grants. A node that abandons its data keeps the ID. One with an empty disk
asks all its join endpoints, and stops if they disagree.

**Cost.** One header on each gRPC call. A join takes one more round trip, or 2 s if an endpoint is silent. A new client or an empty node that reaches
only the wrong cluster has nothing to compare unless it is given the ID. An address says nothing else about a cluster, so that stays open
(`TestKnownBugNewClientWithoutClusterIDUsesAnyCluster`, `TestKnownBugEmptyNodeWithoutClusterIDJoinsAnyCluster`).

## A new client with one reused address

At a30d092 a new client adopted the cluster of the first answer, even if its other endpoints belonged to another. It now sends nothing until two endpoints have named the same cluster,
all others have failed, or 300 ms have passed since the first answer. If two disagree, every call fails as `INVALID`: a majority of addresses would be a guess too. Asking all endpoints
was rejected, because each process would connect to every listed node. The wrong cluster is therefore still used if it has the first two addresses that answer in time.

**Cost.** The first request waits for the second connection, which the client opened before too, for at most 300 ms. `--cluster-id` avoids that.

**Tests.** `client.TestNewClientRefusesEndpointsOfTwoClusters`, `client.TestNewClientUsesOnlyEndpointThatAnswers`,
`TestClientIgnoresClusterAtReusedAddresses` and `TestNodeJoinsOnlyUnambiguousCluster`.

**Later.** [Bound identities](../bound-identities.md) replaced this design after 14cca3b, and its expected-failure tests became ordinary ones.
