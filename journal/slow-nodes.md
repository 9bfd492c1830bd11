# Slow nodes

## The problem

One of six nodes was stopped for 70 of every 110 ms, at 150,000 requests/s. The p99 of the whole region went from 8-12 to 78 ms, and stayed there.
The node answered its pings, so it kept its leaderships and its clients. With two of three nodes stopped for 85 of every 100 ms, cells accepted no
write for 15-17 s, which was as long as the fault lasted.

A false demotion is as bad. On 12 machines at their peak, pings take 10-30 ms at the median and over 100 ms at the p99, one pair sometimes takes
seconds, and processors differ by a factor of two. The share of a demoted node would push the others towards saturation.

## The decision

Each ping carries the upper quartile of the sender's last ten round trips. The receiver takes the lower median over its peers, and publishes it in
its pongs with its fsync latency and its penalty. It compares itself with the reports that it has heard. [Flow control](../docs/flow-control.md#slow-nodes)
has the thresholds. This needs no new message and no coordinator, and all peers see the same penalty.

Two alternatives were not built. If each peer judged alone, it could not tell which end of a link is slow, and two leaders could disagree and pass a
leadership back and forth. The balancer has the whole view, but it acts over tens of seconds, and may itself run on the slow node.

The threshold is a multiple of the median, so it rises with load. `TestNoisyRegionDemotesNobody` models those 12 machines for five minutes, with
log-normal round trips. A factor of 2 demotes a node after 3 s, and a factor of 3 after 117 s. Factors of 4 and 8 demote none, and 8 was chosen for its
margin. This is a model, and no measurement of those machines.

## Results

These are three alternated runs of 33a7810 and 01b42db on an otherwise idle 32-vCPU AMD EPYC machine, with the data in memory and several scenarios
side by side on disjoint CPUs. [The list of earlier figures](earlier-figures.md#slow-nodes) has the commands. The newer commit also has priority lanes and admission control.

| Scenario | Figure | 33a7810 | 01b42db |
| --- | --- | --- | --- |
| One of 6 stopped | p99 before; 5-15 s into the fault, ms | 11.8, 7.9, 7.9; 78, 78, 78 | 8.7, 8.2, 9.2; 8.7, 8.7, 8.7 |
| One of 12 stopped | The same | 13.8, 13.8, 13.8; 82, 82, 82 | 13.8, 13.3, 13.8; 12.8, 12.8, 12.8 |
| One of 6 with 100 ms of packet delay | The same | Cannot emulate it | 8.7, 7.9, 7.9; 8.7, 8.7, 8.7 |
| Two of 3 stopped, 50,000 puts/s | Write outage, s; leader changes | 17.5, 16.4, 14.9; 11, 16, 23 | 0.88, 0.90, 1.15; none |
| All 3 stopped, 50,000 puts/s | The same | 16.0, 17.2, 14.5; 11, 10, 21 | 0.83, 0.96, 1.26; none |
| SIGKILL | Write outage, ms | 71, 50, 38 | 23, 24, 23 |
| Silent failure | Write outage, ms | 241, 264, 259 | 224, 221, 256 |

## The gain of each mechanism

Each row disables one mechanism in the simulation, with seed 1, and keeps the others.

| Mechanism | Test | Without | With |
| --- | --- | --- | --- |
| Transfer of leaderships | `TestFlowControlWithOneSlowCPUOfSix`: p99 of puts | 68.5 ms | 2.6 ms |
| | `TestFlowControlWithOneSlowLinkOfSix` | 202 ms | 2.7 ms |
| | `TestOneSlowDiskOfSixKeepsTailLatency` | 2.7 ms | 2.6 ms |
| Another paired node | `TestOtherRegionsAvoidSlowPairedNode`: p99 of remote gets | 428 ms | 129 ms |
| Another source of pages | `TestScansAvoidSlowNode`: scans/s | 229 | 1,092 |
| A second replica for late gets | `TestLateGetsGoToSecondReplica`: p50 and p99 over one link of 180 ms | 181, 183 ms | 78, 105 ms |
| Detection of a lagging follower | `TestGetsBypassLaggingReplica`: p50 and p99 | 375, 1,054 ms | 1.5, 99 ms |
| Of that, the bypass by later gets | The same | 61, 105 ms | 1.5, 99 ms |
| Campaigning last | `TestSlowNodeCampaignsLast` | The slow node wins | The healthy one wins |
| Ignoring a leader hint that names a slow node | `TestFlowControlWithOneSlowLinkOfSix`: p99 of gets | 2.1 ms | 2.2 ms |

A slow disk hardly mattered before, because two followers commit without the leader's fsync. The last row shows no gain because puts refresh the hints in
that test. The check stays for cells without writes, where only one get in 256 would refresh them.

The simulation has no Go client. In rehearsals on a shared machine with six one-CPU nodes at 75,000 requests/s, a client that ignores `slow` left the p99 at
78 ms with the stopped node, and at 213 ms with the packet delay. With the move it was 13.8 and 11.8 ms. Neither leaderships nor clients alone lower the p99,
since each is a sixth of the requests. Within 30 s of the end of either fault, the node had its four leaderships again, after one transfer each way.

## What failed

**Moving every late read.** The first version failed any read that was late on a follower. With a slow leader every replica is late, so reads moved between
them. Their p99 was 504 ms before the demotion, and 6.6 s with transfers disabled, against 202 ms if they just waited. No test failed; disabling the transfers for
the table above revealed it. Now only a first attempt moves, and the age grows with the leader's own round trip: 203 ms (`TestGetsOfSlowLeaderMoveAtMostOnce`).

**A wrong guess about the budget.** Gets on a lagging follower kept a p99 of 1,015 ms, and a larger budget changed nothing. The follower had forgotten its leader,
and reads did not move without one. A read that is already confirmed now does: 99 ms.

## Most nodes slow

Nobody is demoted then, and the case is an overload that starts with a fall in capacity. `TestFlowControlWithSlowMajority` had an outage of 25 s before admission
control, and of 2.13 s with it. A timeline of the queues showed three causes, and admission got one change for each.

- **A.** The estimate of the service rate fell so slowly that a queue of 1.8 s was admitted. It now also halves in a period with a late result.
- **B.** Almost all writes were refused while that queue drained. Each cell that is not congested itself now gets one small request per 300 ms.
- **C.** A write is served by the faster follower, so the WAL of the slower one fell behind, until it counted as stalled at 2 s and its cells held elections. Write
  queues now shrink in proportion while the region's median fsync latency is above 150 ms.

| Changes | Runs above 2 s, of 12 (seeds 1-6, two and three slow nodes) | Longest outage, s | Runs with an election |
| --- | --- | --- | --- |
| None (seeds 1-5) | 6 of 10 | 2.95 | 1 |
| A | 2 | 6.41 | 1 |
| B | 6 | 8.43 | 2 |
| C | 3 | 2.65 | 0 |
| A, B | 1 | 9.53 | 1 |
| B, C | 2 | 2.18 | 0 |
| A, B, C | 0 | 1.78 | 0 |

Seeds 7-16 took no part in that choice. One of their 20 runs misses the target, with 2.10 s at seed 13, and none has an election.
Of seeds 1-48 with two slow nodes, three miss it at 14cca3b and five after it, with equal means of 1.67 s. The three misses that were traced begin in the first 500 ms, in which about 2,300 puts are
admitted at the earlier rate, and then drain at 1,440 per second. Later outages are about 1 s.

A timeline of one such seed showed that 570 of those puts were admitted after the first late result, because the estimate halved only at the end of its period. It now also halves at once, unless the previous period had a late result too.

| The estimate halves at once | Mean outage of seeds 1-48, s | Longest, s |
| --- | --- | --- |
| Never (before) | 1.55 | 2.10 |
| At a result above 300 ms | 1.49 | 1.92 |
| At the first late result of each period | 1.41 | 1.77 |
| **At the first late result after a period without one** | 1.42 | 1.74 |

The third rule was rejected by reasoning: where every period has late results, as on a congested network, it would halve the queue for good. The cost is in short stalls. With that rule, which acts on them as the
chosen one does, eight stalls of all disks for 220 ms caused 75 refusals instead of 47, of about 48,000 puts. Stalls of 160 ms caused none.

Seeds 49-96 then showed that this was not enough: their mean fell from 1.58 to 1.43 s, but two still took 2.00 and 2.10 s. Hardly any result had arrived in their first 400 ms.
A queue that has had no result for 300 ms now counts as late too. Seeds 49-112 then had a mean of 1.36 s and at most 1.78 s, and a threshold of 225 ms gained nothing more.
Seeds 113-208 took no part in any choice, and have a mean of 1.33 s and at most 1.72 s.

The runs with real processes above used 50,000 puts/s, about a fifth of the 232,000-243,000 that 33a7810 reached there in a closed loop. Half of that
capacity was only rehearsed, once, on a shared machine where 117,000 puts/s were an overload before the fault. The outages were 4.5 s with two slow nodes
and 5.9 s with three, without a leader change. The target of 2 s is therefore not established at that load.

## Weak nodes

At the [full peak](congested-networks.md#the-full-peak), a server with a slower processor kept all its leaderships. `TestWeakNodeGivesUpPartOfItsLeaderships` halves the speed of one
of six nodes at 55% of the region's capacity. On a fast network that node was demoted within 6 s. With round trips of 40 ms, as at the peak, it never was: pings hardly see its queue.

A lower factor for the round trips would demote healthy nodes, as shown above. Processor usage was not tried, because loops that batch by backlog are busy long before they
are saturated. Each node now reports how long a task waits for its loops, which excludes the network. It gives up its work in eighths, since its peers have little to spare.

| f5ca595, seeds 1 to 3 | Leaderships of the weak node after 16 s, of 16 | Write p99, ms (123-136 before) |
| --- | --- | --- |
| Without that penalty | 16, 16, 15 | 288, 245, 318 |
| With it | 12, 10, 8 | 199, 162, 176 |

The clients of this test do not move, so the weak node still receives a sixth of the requests. A threshold of 20 ms sufficed with the earlier transport. With the present one, the delay stayed
near 20 ms while the p99 had doubled, so it is 10 ms. On real machines the penalty [moves leaders](large-regions.md), and its gain there is unmeasured.

## What remains

- A node that stops for less than about a quarter of the time is not detected, and neither is one that alternates between slow and normal every second.
- One node whose event loops alone are slow answers pings promptly. It gives up half of its work at most.
- A demoted node keeps its role as an aggregator, its feeds and its open scans.
- A client moves to its next endpoint even if that is in another region.
- The moved get replaces the first attempt instead of racing it, and a link that stays slow exhausts the budget.
