# Machines that lack CPU time

## The problem

Two of three runs of [the full peak](peak-on-machines.md#six-regions) missed their error target because machines lost half of their CPU time. Starved servers took their work back once the loop delay of their
peers rose. The clients of a starved generator failed over again and again. A silent server delayed some write of every generator by 1.1 to 2.7 s.

## Measuring the shortage

Twelve one-core nodes with TLS and round trips of 30 ms served 1.4M requests/s. Each logged how late its 50 ms ticks were, for 8 s.

| Node | Mean lateness, ms | Ticks over 2 ms late | Loop delay, ms |
| --- | --- | --- | --- |
| Ten healthy ones | 0.6-1.5 | 4-16% | 1-8 |
| Beside one busy process | 4.3 | 39% | Up to 47 |
| Stopped for 5.5 of each 11 ms | 3.9 | 55% | 4-10 |

The earlier rule compared the mean with 3 ms, which depends on the length of the host's time slices. The share of late ticks estimates the lacking share itself, and so became the measure. Pings carry it, among the
fields that a pong repeats, because release 0.3 rejects a longer pong. The steal counter of the kernel still misses a quota and a competing process. **Real steal was not available for this comparison.**

A starved node now needs only a queue of its own to give up work, and regains none while the shortage lasts. In `TestStarvedNodesTakeNoWorkBackFromBusyPeers`, the earlier rule took work back after 12 and 14 s in
two of three seeds.

Two versions failed `TestFlowControlWithSlowMajority`, with outages of 3.6 s from useless transfers:

| Cause | Change |
| --- | --- |
| When all nodes lost CPU time at once, each compared itself with reports from before that. | Pings carry the current value, and two comparisons must agree. |
| We infer that with stops of 85 in each 100 ms, the phase of the ticks gave equal nodes shortages of a half and of one. | The shortage must also be three times the median. |

## A silent node

**Beside a starved one.** In the simulation, one of six nodes was stopped for 16 of each 23 ms, and another was paused 5 s later. The starved node had given up only two or three eighths by then. Its replicas had
fallen behind, and their cells waited for that backlog. Its penalty now rises in proportion to its queue, which may also be that of its WAL.

| Load, of the capacity | Write outage before, s | After, s |
| --- | --- | --- |
| 42%, ten seeds | 0.69-5.8; seven above 1 | 0.55-0.97 |
| 50%; three and ten seeds, with an early version of the rule | 2.3-2.7 | 0.66-6.5; six above 1 |
| 70%, three seeds, the same | 4.9-6.2 | 4.0-5.1 |

From 50% on, the starved node stays saturated without any leadership or client, so no penalty helps. Only moving its replicas would. Serving the required backlogs in turn, instead of the shortest first,
left seven of those ten seeds above 1 s, and was dropped.

The twelve real nodes above show **no gain** with these two faults: the outage was 1.17 s before, and 1.16 and 1.34 s after, without a failed request.
In a further run, `slow-requests` showed another cause. Writes for the silent leader had gone to the starved voter, and waited in its queue until 0.6 s after the election.
Avoiding nodes with a penalty in the guess of a leader gave 1.59, 1.19 and 0.74 s, did not fix `TestKnownBugWritesForSilentLeaderWaitInQueueOfSlowVoter`, and was dropped.
We infer that the writes take `selectRelay` or `selectLeaderRelay`. For a gateway that is the third voter, the starved node is the only relay, which a partial partition needs.
The next step is to abandon a relayed attempt once the gateway knows a new leader.

At 42% of the capacity, 2 of 40 seeds still exceeded 1 s. The elections took 350 ms in the two traced ones, but the turns of the starved node then grew from under 20 KiB to 30-120 KiB, and in one of them its cells committed only after 1.09 s.

| A voter that the gateways avoid | Mean outage of 40 seeds, ms | Longest, ms |
| --- | --- | --- |
| Relays like any other (before) | 747 | 1,080 |
| Is no detour around a late link | 753 | 1,053 |
| Relays nothing for a replica that has lost its leader | 747 | 1,080 |
| Relays every third attempt for a leader that is down | 676 | 930 |
| **Relays for such a leader only after seven failed attempts** | 661 | 908 |
| The same, and is no detour | 644 | 908 |

Seeds 41-80, which ran on later code, have a mean of 622 ms and at most 863 ms. The cost is about 100 ms for each write in a partial partition whose only relay is demoted. The margin of the test stays small, because replication alone takes most of the CPU time of that node.

**For other regions.** The delay of run 10 reached all regions. A node of another region counts as down only after 1 s, and the requests that it was forwarding waited that long.
They now move to another paired node after 250 ms, if that one answers pings. The slowest write of `TestWritesOfOtherRegionLeaveSilentPairedNode` took 1.11-1.12 s in three seeds, and now takes under 0.8 s.
The silent node is then avoided for 30 s. Before, remote writes took up to 0.8 s through it during its catch-up.

A shorter timeout for all remote peers was not tried, because it would also end calls to the root over a lossy link. The outages above 1.2 s of that run were not reproduced.

## Clients

No local run made a starved generator fail over. Both used twelve nodes with TLS and round trips of 30 ms between them.

| Generator | Fault | Result |
| --- | --- | --- |
| 480,000 requests/s on four CPUs | Three and then one busy process on each CPU | 812,000 requests were not sent, and none timed out. |
| 640,000 requests/s on eight CPUs | Stopped for 150, 100 and 60 of each 200 ms | No error. The backlog of the first phase drained in the second. |

A client does not count the time in which it does not run. We infer that on the real machines the tunnels lacked CPU time too, and so delayed all connections while the client ran.

The model of `TestLivenessSeparatesFailuresFromStalls` shows one fault under such a delay. The first answer of the standby shortened the timeout of every other connection from 700 to 225 ms, which had already passed.
The timeout is now at least twice the standby's slowest ping of the last 3 s. A sudden stall of all connections for 850 ms still fails them, because it looks like the loss of their nodes.

## Overload and hot cells

At 5 times a closed-loop peak of 1.37M requests/s, three one-core nodes had a goodput of 86% with five generator CPUs, and 89% with 17, in one run each. Refusals were not among the 60 largest entries of a node's profile.
Flushes and merges took 14%, and the peak was measured in the first 5 s of the cluster, which probably had less of them. Nothing was changed, neither for this nor for [hot cells](overload.md#light-clients-and-hot-cells-with-real-processes).

At 16a93864, seed 1 of `TestFlowControlUnderOverload/262144B_at_10x` had one unknown outcome among 4,251 puts, and a write outage of 4.6 s. It began to fail at f22ef632, although no node had a penalty and no leader changed,
so the longer ping probably only changed the schedule. Later commits changed it again, and the test passes at f8ce7c9d. **The cause was neither traced nor fixed.**
At 481bd20e, none of 32 seeds had an unknown outcome. Seeds 17 and 19 lost 11% of the initial capacity, against a limit of 10%.
