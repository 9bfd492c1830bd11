# Serving around a slow or silent node

## The problem

At [the full peak](peak-on-machines.md#six-regions), one server that lost most of its CPU time caused 12M refusals in its region. A silent one beside it failed up to 9% of the requests.

Twelve one-core nodes in three zones reproduce both, once their links have the round trips of those machines. They ran the main job with 192 cells, 1.5M keys in memory and 120 connections.
With round trips of 30 ms they saturate at 2.87M requests/s. One node was stopped for 70% of the time, and one of another zone was paused for 6 to 10 s. `make bench-slow-and-silent` has these faults.
A pause alone failed no request, so the slow node was the cause.

## Causes

| Observation | Cause | Change |
| --- | --- | --- |
| The slow node kept refusing operations. | The bypass compared its running operations with those *for its keys*. At a fifth of its speed, twice the usual number means ten times the latency. | It compares them with those that the node *was sent*. A queue model has 1.1 s with the old limit, and under 0.3 s now. |
| Three nodes forwarded all bypassed operations. | Routes cover one zone. | The standby node takes them. The standby nodes of all clients cover the region. |
| One node shrank the window of all connections. | Retries went to the primary node, even if that was the slow one. | They take any node with spare capacity. |
| An overload sustained itself. | The rate that keeps routes active counted attempts, which a small window limits. | It counts submissions. |
| The slow node kept 12 of its 16 leaderships for 22 s. | Its round trips were 4 times the median, and a demotion needs 8. A probe of the loop delay starts only while the process runs, and the penalty for saturation ended at half. | The lateness of ticks is part of the loop delay. A starved node gives up all its work in 10 s. |
| Healthy nodes at 70% of their CPU refused as `node_wide`. | Admission called any request above 50 ms slow, as all are on such a network. The queue for one peer then looked like an overload of the node. | Admission and the limit of a client loop allow for a transit delay, and a node is slow only if most of its requests are. |
| Cells with both nodes had no leader for seconds. | An election waited for the longer timeout of two followers, and the slow one does not count the time in which it does not run. Pre-votes that cross can also split the vote. | A follower that is asked for a pre-vote needs only 250 ms of silence, and defers to the candidate. |
| The p99 reached 1 s when a paused node resumed. | Its clients returned during its catch-up. | A pause of 2 s counts as a restart. |
| On real machines, clients failed their backlogs after one missed ping. | Shedding needed no refusal, and counted the backlog of a failover. | It needs a refusal, and waits 3.5 s after a failover. The ping timeout follows the latency of the other connections. |

## What each step gained

Each row includes the earlier ones. These are single runs on a shared machine. Each cell has the failed requests, and the longest write outage.

| Version | 1.4M requests/s, 12 ms | 1.4M requests/s, 30 ms | 1.9M requests/s, 30 ms |
| --- | --- | --- | --- |
| f312099d | 0.10%; 2.2 s | | 4.0%; 2.9 s |
| The bypass and the retries | 0; 2.3 s | 0; 3.1 s | |
| Starved nodes, with the pause after their last step | 0; 1.4 s | 0; 1.7 s | |
| Elections, resumed nodes and shedding | 0; 1.2 s | 0; 1.1 s | 2.2%; 3.9 s |
| The transit delay in admission | | | 47 requests; 2.3 s |
| The same in the limit of a loop (a8810059), two runs | | | 0 and 214 requests; 1.3 and 2.0 s |

- With the starved node's penalty, the p99 of the first column was back at 82-102 ms after 8 s, against 190-300 ms without it.
- In 12 simulated seeds, the two rules for elections shortened the outage from 0.9-3.0 s to 0.7-1.04 s. They were not measured separately.
- On three four-core nodes at 1.1M requests/s, the p99 of the second in which a node resumed fell from 1,016 to 98 ms.
- At a8810059, both faults at 1.6M requests/s failed no request, with an outage of 0.97 s. A pause alone at 1.9M had 0.84 s.
- The changes to shedding and to the ping timeout have only unit tests. A local generator that was stopped for 65% of the time did not reproduce those failovers.
- With the first three steps, the new client reached 3.71M requests/s in a closed loop, against 3.86M. At an offered 6.5M, it had a goodput of 3.63M against 3.73M. One pair cannot separate that from noise.

## What was not chosen

**Routes to the replicas in other zones** save the hop, but a client would use 11 connections instead of 5. [Packets](cost-of-packets.md) limit the real machines, and a hop for a twelfth of the
requests does not. `ListRoutes` did this for a node that was down, and no longer does. This is an estimate, not a measurement.

**The steal counter of the kernel** would name a starved virtual machine directly, but misses a CPU limit of a container and a competing process.

**A threshold of 10 ms** for starved nodes gave a penalty to 85 of 486 nearly idle one-core machines. The wait for a CPU now raises it, up to 20 ms.

## A killed node, and a rolling restart

Three four-core nodes served 1.1M requests/s on 3M keys. No request or scan failed in four runs with SIGKILL, or in two with a pause of 10 s or more.

| Run | Write outage, ms | p99 of each second from the one before the kill, ms |
| --- | --- | --- |
| 1, with 94 CPU seconds of steal | 183 | 24, 39, 28, 35, 90, 61 |
| 2 | 50 | 8, 26, 6, 11, 7, 25 |
| 3 | 91 | 7, 27, 12, 41, 10, 49 |
| 4, at 5a83d155 | 94 | 12, 35, 11, 37, 9, 9, 10, 51, 39, 8, 11, 11, 55, 53 |

**The p99 is normal in the next second, but does not stay so.** In run 4, each later peak is a garbage collection on a survivor. They then come every 4 to 5 s, probably because the log that is retained for the dead node grows the heap. [That was the cause](collections.md#a-node-that-is-down).

One rolling restart of six two-core nodes at 1.18M requests/s failed no request. Its p99 was 2.2 times that before. After a pause of all six for 3 s, the goodput was full at once, and 4,213 requests failed.

## What remains

- **Both faults together miss the outage target of 1 s.** We infer that the starved follower must first fetch the entries that it lacks. At two thirds of saturation, the outage was up to 2 s.
  `make bench-slow-and-silent KEYS=1500000 CELLS=192 CPUS_PER_NODE=1 RATE=1400000 DURATION=24 SCENARIO_FLAGS='-nodes 12'` has twice the connections. One run failed 35 of 33M requests, with an outage of 2.6 s.
- At 80% of saturation, both faults together failed 5% and 19% of the requests, in two runs before the last step. Refusals began before the faults there.
- The leaderships of a silent node go to three or four others, which then lead up to 60% more cells.
- A node that was cut off, and not paused, gets its clients back during its catch-up.
