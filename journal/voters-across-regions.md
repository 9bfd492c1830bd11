# Voters across regions

## Problem

No key survived the loss of its region without `recover --accept-data-loss`, and only `init` could set the replica count.

## Design

A rule resolves to one region for each voter. The balancer compares that list with the voters of a cell, keeps those that fit, and requests one move.
The same joint consensus therefore changes the region, the spread and the count. Timing follows from the applied membership, as it did during a move.

These options were compared by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which balancer owns a cell | That of the leader's region | That of the first region: nothing could move after its loss. |
| How a gateway finds the leader | Through the paired node of the hinted region, whose liveness it always knows | Directly: an idle gateway takes a dead voter for live for 1 s, twice with 2+2+1, and each node would connect to all voters. |
| Admission | None beyond the queues of the cell and the credits of links | The node's: a latency of 70 ms looks like a queue, and would shed regional writes. |
| A restarted majority | Serves at once, like the root | Waiting for all replicas, like a mirrored cell: a lost region would need an operator. |

## Writes

The roofline is the round trip of 70 ms between r00 and r01, plus one fsync. The target is 80 ms. These are runs of `bench-voters` with nine two-core nodes and one client.
They shared one 32-core machine and its disk with builds and tests, at a load average of about 50.

| Entries in flight | 1 caller: p50, p99 in ms | 10,000 callers: p50, p99 in ms | Writes/s |
| --- | --- | --- | --- |
| Two, as in one region | 72, 85 | 105, 148 | 89,000 |
| 400, not paced | 73, 78 | 83, 115 | 116,000 |
| **400, one each millisecond**, for 4 s | 73, 76 | 81, 95 | 120,000 |
| The same, three later runs of 2 s | 73-74, 74-78 | 83, 115; 87, 118; 85, 106 | 107,000-114,000 |
| The same with five voters | 74, 74 | 82, 94 | 119,000 |
| The same with `remoteHoldTimeout` at 1 ms in place of 3 | 73, 74 | 83, 110 | 118,000 |
| The same on one-core nodes, without a warm-up | 73, 79 | 89, 163 | 99,000 |
| For comparison: a write from r00 to a cell of r01, eight runs | 73-75, 75-81 | 84-88, 98-124 | 110,000-116,000 |

One caller meets the target. 10,000 callers miss it by 1-7 ms at p50, and by 14-38 ms at p99. A forwarded write over the same link is as slow, so the rest is
probably in the client, the emulated link and the busy machine; that was not profiled. A shorter hold of frames was a wrong guess.
Pacing gains nothing measurable here. It stays because it bounds the entries of a round trip, which a faster loop could otherwise use up in a burst.

Later runs of 2 or 3 s had 20 CPUs to themselves, two of them for the client:

| Variant | 10,000 callers: p50, p99 in ms |
| --- | --- |
| Unchanged | 79, 90; 82, 98 |
| `remoteHoldTimeout` at 0.5 ms | 79, 91 |
| Data in memory | 79, 111 |
| And no garbage collection in the client | 79, 127 |

None of the three is the cause of the tail. In a closed loop of `cutline bench` for 16 s, the p99 of each second was 82 to 94 ms until the ninth, which had 205 ms and failed attempts on a new cell, so
the load had split the first one. It then stayed between 94 and 119 ms; that was not traced. One caller already has a p99 of 76 ms, which leaves 4 ms for all queues.

## Outage

The three nodes of the leading region, which also led the root, were paused under 2,000 callers in the other regions. The longest write took 1.89-2.00 s in ten runs, and no
increment was lost or repeated. The floor is 1 s of silence and three round trips of 140 ms, for the pre-vote, the vote and the commit.

## The main job

Six alternating pairs at 920,000 requests/s used 65.2-66.8 CPU seconds before the change, and 64.9-67.8 after it. The means differ by 1.0%, which these runs cannot tell from 0.
A request of a regional cell passes one or two more tests of a boolean.

## What failed

- A cell that returned to one region dropped a region if the voter that should become its mirror was down. Two of 40 disasters showed that. The move now waits.
- The only node of a region gets no cluster time, so its replica never counted as caught up. Such a rule is now refused.
- With 2+2+1, the leadership stayed in the second region while the first voter was down. It now returns to any voter of the first region.
- The rules that leases and namespaces add by themselves would have taken inherited voters back into one region.
- A merge compared only the first regions of its cells, so spread keys could have entered a cell that had not moved yet.
- With clocks 2 s apart, a TTL of 20 s ended after 22.8-24.5 s through two changes of the leading region. That test could not catch a missing correction of the offset, because the
  outage and the grace period of a recent write both hide it. `TestQuickElectionInRegionAheadShortensNoTTL` does.
