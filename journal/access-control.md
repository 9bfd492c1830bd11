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
