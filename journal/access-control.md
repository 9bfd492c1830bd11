# Grants, principals and rate limits

**Problem.** Every request must be checked on the node that receives it, without the root, while new methods keep being added. Every version
stores its writer in a few bytes.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Principal IDs | An index into a list in the directory that only grows. A writer needs a grant, so it is always in the list. | A 32-bit hash of the name: among 40,000 names two collide with a probability of 17%. The name itself: up to 64 bytes in each version. |
| The first administrator | The built-in principal `admin`. Whoever has the authority's key can issue any certificate anyway. | Whoever calls `init`: any client could win that race, and deleting the last grant would lock everyone out. |
| Levels | Each includes the lower ones. | Independent ones: conditions and increments let a writer read. |
| Request IDs of different principals | The front end replaces the ID by 16 bytes of SHA-256 over the ID and the principal: 0.4% of the CPU under TLS. | The principal in the key of the stored results: larger on every replica, also without TLS. XOR with the principal: a caller who knows an ID can compute a collision. |
| New methods | One table; a method without a row is denied, and fails a test that calls every registered method. | A check in each handler, which fails open. |
| A range that is partly granted | Denied. | Narrowed: a backup or an audit would look complete. |
| Revocation during a stream | The check runs again before each response. | A notification, which races with the next response. |
| Rate limits | Per node. | Per cluster: it needs messages between all nodes, or the root. |

## Stale copies of the rules

A region must work without the root, so a node that is cut off keeps a revoked grant. Four smaller gaps could be closed:

- Nodes fetch the directory once a second, and save it later. A change now waits until each reachable node has saved it, and names the others.
- A node that was down would honor a revoked grant until its first fetch. It now first catches up with the root or its region.
- A revoked administrator could restore its grant through a stale node. The root checks the author again when it applies the change.
- A late duplicate of a grant could undo its revocation. The root applies each change at most once.

A first guess was that only data needs protection. But a split makes a key the bound of a cell, and bounds appeared in cuts, in the status and in
five error messages. Cuts are now narrowed to the readable keys, the status needs a grant for all keys, and errors name no bound of a cell.

## 40,000 principals

`make bench-access`, median of 9 calls through gRPC, on a busy machine:

| Version | Set a grant, 1 principal | With 40,000 |
| --- | --- | --- |
| 151f47d: all principals travel with any change of the settings; nodes are asked every 20 ms | 50 ms | 246 ms |
| 075a7d1: only changed principals travel; nodes are asked after 2, 4, 8, ... ms | 19 ms | 72 ms |

The shorter delays explain the first column. What remains in the second is probably the directory file, which each node writes whole.

## Starvation

A front end that is overloaded refused whichever request came next. It now spares principals with fewer than 768 unanswered operations, so a
light service gets no refusal from it even without any limit. Its latency still rises, since it shares the queues behind the front end.
[The list of earlier figures](earlier-figures.md#tls-and-access-control) has the figures. There is no default limit, because no one rate suits both a
2-core and a 32-core node.

## The exact rules of grants, quotas and the names of pins

### What each request needs

| Request | Needs |
| --- | --- |
| Get, list, scan, count, diff, `revert --dry-run`, digest, `LocateCells`, `GetKeyLease`, history, changes, watch, `cut wait`, `ADVANCE`, `backup` | `read` on every key of the request |
| Put, delete, increment, `import` | `write` on every key |
| etcd calls, over gRPC or HTTP | `read` on the whole [namespace](../docs/etcd.md#selection); `write` for puts, deletes, `Compact`, locks, changes of elections, and grants, renewals and revocations of leases |
| Txn | `read` or `write` on the keys of its conditions and of all branches |
| `delete --prefix`, `revert` | `write` on the whole prefix |
| Leases | Any `write` grant, or any grant to show and list them. `QueueForLock` needs `write` on its key. A lease [belongs to its principal](../docs/leases.md#grants). |
| `restore` | `write` on its keys. With `admin` on all keys, a large restore or import also splits cells first. To restore a rule, `admin` on its prefix and, for a region, `read` on all keys. To keep the writers of rows, to [restore a cluster](../docs/bulk.md#restoring-a-cluster), or to restore the leases of other principals, `admin` on all keys. |
| Create or delete a pin or a pin schedule | `admin` on its keys; `read` to create or renew the temporary pin of a running scan, and to delete one's own. Not the deletion of one of a [wider administrator](../docs/retention.md#who-can-shorten-a-window), temporary or not; a creator without `admin` counts as the widest. See [its name](../docs/security.md#names-of-pins-and-schedules). |
| Set or delete a grant or a placement rule | `admin` on its prefix. A retention has a [lower bound](../docs/retention.md#who-can-shorten-a-window). A change of regions or mirrors that would split a cell needs `admin` on all keys, except at the bounds of a prefix on which such an administrator has granted `admin`. |
| Cuts, and lists of pins, schedules, rules, namespaces, boundaries, routes and grants | Any grant. Ranges are cut to the readable keys, and other entries are left out. |
| `/metrics`, gRPC reflection | Any grant, such as `read` on the unused prefix `monitoring/` |
| `status`, `verify`, `node safe-to-stop`, the status page | `read` on all keys; `bench` also needs `write` |
| `top`, `slow-requests` | `read` on all keys, or `admin` on the `--prefix`. They name the principals that use those keys. |
| `audit` | `admin` on all keys; [less for some filters](../docs/security.md#audit-log) |
| `init`, limits, changes of namespaces and their defaults, `cell split`, `cell merge`, `node decommission`, `node confirm-stopped`, `upgrade finalize`, `recover`, `check`, `/debug/pprof/` | `admin` on all keys |
| `/livez`, `/readyz`, gRPC health | Any certificate |

A request for a range that is only partly granted is denied, not narrowed. A denial is `PERMISSION_DENIED` (`client.ErrPermissionDenied`,
HTTP 403, exit code 1) and has no effect. The node that receives a request checks it, before it forwards it.

A read through a pin needs a grant only on the keys that it reads, so one pin of all keys serves every principal. A pin of which the caller may read no key
is `NOT_FOUND`, like an absent one. An error names only keys that
the caller sent or may read, and the prefixes of the rules that apply to them. It never names the range of a pin.

A principal without `admin` on all keys may use half of what the others leave of each shared limit: rules, pins, schedules, scheduled pins, the
16 MiB of principals and grants, and the grants of each principal. The prefixes of its rules have at most 64 KiB in total. A change beyond
that is `NO_SPACE`. The names of principals are never removed, so they count for good.

Each principal may use seven eighths of what the others leave of a node's [client connections](../docs/deployment.md#connections) and of its feed ranges, and half of what they leave of the
[memory for received requests](../docs/overload.md#memory).

### Names of pins and schedules

A name is in use only on the keys of its pin or schedule. Tenants with different keys can use one name, and cannot detect each other's. For any key, a name
denotes one snapshot: a creation exits 4 if the name is in use on overlapping keys or by the same principal. Temporary pins of other principals do not count.

The `NAME` of a principal without `admin` on all keys has the *full name* `~PRINCIPAL//NAME`, to which the limit of its length applies. Any other name is
its own full name. Only `PRINCIPAL` and administrators of all keys can create names that start with `~PRINCIPAL/`. The name of a schedule cannot contain `@`.

`NAME` denotes the pin of which the caller may read a key. Of several, it denotes the one that overlaps the keys of the request, then the caller's own, and then the
one with that full name; otherwise the request exits 2. `verify` names no keys there, and `backup` only its first key. A deletion also exits 2 if the caller administers several, so that its repetition cannot delete a second one.
Lists show the full name where `NAME` is ambiguous. Administrators of all keys always see full names, and delete by them.

## When a node counts as having a change

A change that deletes or lowers a grant therefore exits 6 (`OUTCOME_UNKNOWN`) while **any node** has not saved it, and names those nodes. That includes a node that is down, which
cannot be distinguished from one that is cut off. All reachable nodes enforce the change nevertheless, unless the message says that the grant does not exist: check the names
with `grant list` then. Repeat it once those nodes are back, or stopped and decommissioned, or after a recovery.
A node that was decommissioned while it was unreachable, or replaced by a new data directory, may still run without knowing that. That includes a replacement at its own address,
because a DNS name or an IP address can move to another machine. Revocations exit 6 until you have stopped it and run `cutline node confirm-stopped NAME`, which does not affect its successor.
A node that is decommissioned while it is reachable needs no confirmation: once it has no replicas, it refuses all principals but `admin`.
If a repeated `grant delete` exits 3, every node of the cluster enforces it, and no [recovery of the root](../docs/recovery.md) can undo it.

Without a confirmation, a node normally [receives a change](../docs/cuts.md#from-the-root-to-every-node) within a second. Without news from the root, it asks a root replica itself after a second in a region of up to 50 nodes, and after 20 ms times
the number of nodes above that: **3.2 s at 160 nodes**. A revoked grant can work for that long on a node that has not confirmed it, counted from when it reaches the root again.
In a region of more than 64 nodes whose own root replica is down, that fetch can take [30 to 60 s](../docs/cuts.md#the-root).

## How calls share a rate limit

A limit is in units per second **on each node**, over all connections of the principal, with a burst of one second. An operation or a call
costs one unit, or one per KiB if its request or response is larger, also if it is invalid. Excess requests are refused as `OVERLOADED` with a retry delay, and streams
are slowed down. A page of a scan costs up to 1,024 units, and concurrent scans and digests take turns. While a page waits, its stream gets responses without rows.
Responses of etcd watches above 8 KiB take turns with those pages, which leave half of the rate to other calls such as lease renewals.
A backlog of `Watch`, `Changes` or `History` delays only the principal's native feeds, which get at least a quarter of the rate and all that other calls leave.
They take turns, and get responses without changes while they wait. Renewals of leases and pins pass the deficit that a large result leaves, up to half of the rate.
The [checks of a lock](../docs/leases.md) by its holder, which return no value, count separately against the same rate. So do the probes of [caches](../docs/global-keys.md#a-cache-in-the-process).
`WatchCuts` leaves a quarter of the burst to other calls. Waiting for a lock costs only its call.

A principal without `read` on all keys has at most two calls of `top` or `slow-requests` in progress on a node, and all such principals four.

The rows that wait for the limits of a node have 256 MiB for scans, and as much for feeds and watches. A principal may hold half of what the others leave, which is about 32 large scans, and always one stream.
A further stream that would have to wait ends as `UNAVAILABLE`, and the Go client and etcd watchers [resume it](../docs/overload.md#memory).

Without limits, an overloaded node sheds the streamed operations of the principals that have the most outstanding. The others are then served,
but wait in the same queues; a limit also protects their latency ([earlier figures](earlier-figures.md#tls-and-access-control)).
