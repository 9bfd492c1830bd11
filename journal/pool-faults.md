# Node pools under faults

## An independent test

The tester did not write [the routing](node-pools.md) or [the placement](pool-placement.md) of pools. All nodes were real processes with `GOMAXPROCS` 1 or 2, on 3 to 9 CPUs of a shared machine whose load average was mostly above 150.
Times therefore show only orders of magnitude. No run found a lost write, a wrong answer, or a refused write that took effect.

### The promises

| Promise | Check |
| --- | --- |
| An acknowledged write is never lost, and a request takes effect at most once. A refused write never takes effect. | [The independent check](../tests/promisecheck/README.md) and `cutline check` |
| Single keys are linearizable, also with conditions, increments and large values. Transactions are strictly serializable, also across cells. | The same |
| A cut is final. Gets, scans and pages at a cut or a time are exact, and equal on all replicas. A current list sees each key at some instant. | The same |
| A bounded read meets its bounds. A watch has each write once, in the order of its key. Leases end on time, and locks fence. etcd revisions are dense. | The same |
| A region of over 18 nodes divides, two pools become one at 15, and the voters of a cell lie in one pool. | `checkPools` of the independent check |
| Cells with a majority keep accepting writes, and writes to an unreachable cell are refused. | A probe through one node of another pool |
| No request of the Go client fails during a rolling upgrade. Dividing the region then copies each replica at most once. | `cutline bench`, and the replicas in `cutline status` |
| A node has few busy peers in a region of any size. | The segment counters of its sockets |

### Recorded histories

The independent check got the faults `disturb-pools` and `resize-region`. They kill, stop, pause or isolate paired nodes, a zone of a pool, or a whole pool, among splits and merges.
Each region had a fast client of 1,200 or 1,500 operations/s, and each permanent node a client of 20 or 50. Most requests come from those. The check does not record which requests used a route or a paired node.

| Run | Nodes of the regions | Faults | Requests | Cuts | Result |
| --- | --- | --- | --- | --- | --- |
| A | 12 to 30, 3, 3, on 6 CPUs | 6 while the region grows | 847,000 | 4,374 | `FAIL`: one `recovery` violation, and no other |
| B | 12 to 30 to 12, 3, 3, on 9 CPUs | 15 while it grows and shrinks | 1,148,000 | 7,180 | `PASS` |
| C | 19, 3, 3, with mirrors; **the client and the checker of 0.5** | 4 of pools, faults of single connections, a move | 1,049,000 | 5,237 | `PASS` |
| D | 30, 19, 3 | Merges with a kill of nodes, a paused region, flapping links, a stopped pool | 847,000 | 4,470 | `FAIL`: one `recovery` violation, and no other |
| E | 19, 3, 3 | 12 of pools, 7 of them on paired nodes | 842,000 | 8,830 | No violation, but `ERROR` from a self-test of the checker |
| F | 19, 3, 3, with TLS and `--replace-after 2s` | 8 of zones and whole pools | 620,000 | 8,419 | `PASS` |

A `recovery` violation means that no sample of the health of all nodes passed within 60 s after a fault.

- **In A,** a voter of the root was not safe to stop. Another voter had been demoted for lack of CPU during that minute, with a loop delay of 400 ms, and a returning node does not count. B is the same command with more CPUs, two processors for each node, and a later commit.
- **In D,** one node last reported another of its region as down. The median round trip on loopback was 90 to 135 ms against a silence timeout of 250 ms, and 131 elections took place in 50 s.
  A stale mark on a node of another pool would look the same. To test that, 36 nodes flapped a quarter of their links: 594 ordered pairs were down, and none in four samples from 3 s after the heal.
  Saturation is thus the likely cause, but **D has not been repeated on a quiet machine**.

Only E ran the self-tests of the checker. It did not detect the corruption "current count too high". A count that is one higher is valid if a key may have been created during that call, which is the likely cause, but was not confirmed.

### Upgrades from 0.5

Each node was restarted with the new release after `safe-to-stop`, and the upgrade was then finalized. `cutline bench` of 0.5 and `cutline check` ran throughout.

| Cluster | Errors of the benchmark | `cutline check` | Copies | Replicas copied twice |
| --- | --- | --- | --- | --- |
| 21 nodes in zones of 9, 7 and 5, on 9 CPUs | 0 of 170,317 | `PASS` with both releases | 31 of 126 replicas within 4 s, and none in the next 110 s | 0 |
| 24 nodes on 3 saturated CPUs | 8% of 493,142, and no wrong answer | `PASS` with 0.5 | 36 of 144 within 15 s. Nodes then had 3 to 9 replicas, and 15 more copies made that 6 or 7. | 0 |

The manual had said that a seventh of the replicas move. With two cells for each node it is a quarter, so it now gives the range.

### Outages seen from another pool

One client sent about 45 puts and 45 gets a second through one of 24 nodes, with a timeout of 3 s. Each fault ran once.

| Fault | Failures | Slowest request |
| --- | --- | --- |
| The paired node, which is no voter of the cell, pauses for 5 s. | None | 272 ms |
| The paired node is cut off from its own pool, but reaches the client's node. | None | 1,008 ms for a put, and 236 ms for a get |
| The three voters pause for 10 s. | 35 puts are unknown, and 286 refused. | |
| The whole pool pauses for 14 s. | 71 puts are unknown, all from the first 2 s, and 462 refused. | |

No refused put existed afterwards.

### Busy connections

Slow clients sent 100 operations/s for each node. The figures are the median node and, in parentheses, the highest, over 8 s.

| Nodes | Workload | Peers that get 30 packets/s | Peers that get 5 packets/s | Connections with 5 packets/s | Open connections |
| --- | --- | --- | --- | --- | --- |
| 12 | `read-mostly` | 11 (11) | 11 (11) | 22 (22) | 39 (49) |
| 24 | `read-mostly` | 13 (14) | 16 (23) | 28 (35) | 60 (79) |
| 36 | `read-mostly` | 13 (14) | 15 (19) | 28 (31) | 52 (100) |
| 12 | `control-plane`, which scans | | 11 (11) | 24 (32) | 52 (55) |
| 36 | `control-plane` | | 19 (26) | 33 (52) | 78 (110) |

The likely cause of the further peers in the last row is that the pages of a scan go straight to a replica.

### Review of the forwarding

- **Cycles.** Only the origin, or a node that has a call from another region, selects a paired node. A paired node relays only within its own pool, and the relay does not relay again.
  A cycle would need nodes that each regard the sender as in another pool and the receiver as in their own, which takes differing directories. The remaining timeout travels with the call, and bounds it.
- **Refusals.** A paired node ends every call in `finishCall`, which turns a refusal after an unknown attempt into an unknown outcome. That includes the new refusal for a link without credit. An attempt that the origin abandons is unknown too.

### Not tested

Pools with five replicas, or during a forced recovery, and ascending keys. F did not record whether a repair borrowed a node.
