# Idle connections ended nodes

**Symptom.** At a limit of 1,024 open files, 1,124 idle connections to one port of each node made nodes exit or writes fail during the
next 80 MiB of writes. That held for the client port, the peer port and the HTTP port, and under TLS it needed no certificate.

**Cause.** Every listener accepted without a bound, and a WAL segment that cannot be opened ends the process.

**Fix.** `connlimit` counts the connections of each port against a [share of the limit](../../docs/deployment.md#connections). At the limit, a new
connection evicts the oldest one without a handshake. Reads and writes do not pass through the limiter. A poller continues on a duplicate of
the descriptor and closes the original, so a frame connection keeps its slot until its session ends.

At that limit, on one machine, `cutline check --duration 25s` passed with 393,306 operations while 68,895 silent connections were opened to
the nine ports of three nodes. Samples at intervals of 1 s found at most 499 descriptors in a node (one run).

These options were considered, and not built:

| Option | Why not |
| --- | --- |
| Stop accepting at the limit | Clients would wait in the backlog instead of trying another node, and silent connections would exclude peers and probes. |
| Refuse descriptors above a number, since the kernel assigns the lowest free one | It needs no counting, but one port could take the share of another, and the poller's duplicates would pass the bound. |
| An idle timeout | It bounds nothing, and standby connections and watches are idle by design. |
| A fixed limit for established peers | A cluster that outgrew it would be partitioned. The share of clients shrinks with the number of nodes instead. |

**Tests.** `tests.TestIdleConnectionsLeaveDescriptorsForStorageAndPeers`, `connlimit.TestLimitEvictsOldestEvictableConnectionOrRefuses`.
