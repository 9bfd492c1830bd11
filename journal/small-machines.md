# Cuts on many small machines

## Problem

On [486 one-core machines](peak-on-machines.md#one-core-machines), readers raised the cut lag p99 from 0.5 s to 2-4.3 s, and the root nodes became saturated. Local clusters of 24 and 81 nodes
had [not reproduced that](slow-nodes-and-cuts.md#beside-cutline-check). About [3,000 messages/s](cut-reports.md#real-machines) saturate such a machine, so we counted messages instead of time.

## Counts

The simulation ran 486 one-core nodes in six regions, with 2,400 cells and 4,800 writes/s. Each figure is the messages that one node sent and received in one second of one run, from 11 s after the start.

| Node | One reader in each region, before; after | Readers on half of the nodes and 4 status calls/s, before; after |
| --- | --- | --- |
| The root leader | 5,828; 2,503 | 6,144; 2,690 |
| Another root voter | 2,663; 1,289 | 2,519; 1,358 |
| The busiest aggregator | 4,163; 1,682 | 7,305; 1,947 |
| The median node | 1,357; 815 | 1,849; 916 |

The first guess, that readers load the root replicas, was wrong: on 18 real processes, a `cutline check` added under 10 calls/s to each of the two sampled ones. The leader had too many
messages without any reader. Readers load the sources of the tree, which also aggregate the reports.

## Changes

| Cause | Change | Its effect alone |
| --- | --- | --- |
| Intervals of 5 ms, whatever the size of a node | Up to four times longer on one core | The leader's summaries and Raft messages fall from 4,000/s to 1,400/s. A source answers at most 280 calls/s instead of 1,790. By calculation, it adds up to 100 ms of lag to idle machines. |
| Pings were two thirds of the median node's messages. | In a region of over 64 nodes, any message replaces a ping, and one exchange serves both nodes. | A silent pair sends at most 13 pings/s instead of 39. A failure is detected 50 ms later. |
| A node without recent pongs watched eight nodes of each other region for 10 s. A pause of 150 ms suffices for that. | It watches two. | After a start, the median node had sent 470 pings/s instead of 125. |
| A status with a timeout below 3 s, as that of `cutline check`, connected to every node. Otherwise the root leader was a delegate. | It always uses delegates, which are not on the path of cuts. | 18 peers instead of 485. |
| In a region of over 64 nodes, the ping before a push of the directory could leave after that push. | It leaves at once. Silent peers get large directories less often. | No push to a current peer, instead of three in 30 s. |

Not built: intervals that follow the measured load. They would suit 54 one-core machines too, whose root leader is saturated as well, but a controller cannot be tuned without such machines.
Concurrent status calls are not shared, so each costs every node two messages.

## CPU time of changes

A profile of 330 simulated nodes with 2,400 cells, during 20 changes of rules, 20 pins and 30 status calls, showed no term in nodes times cells. A node spent about 1.5 ms on a directory update,
and about 10 ms to save or decode a whole directory. A status cost about 70 ms on its node and the delegates, mostly for JSON. That ran on the loop that also receives cuts, and now has its own thread.

## Moves of the root

At the full peak the root moved eight replicas in six minutes, mostly off nodes with little steal.

| Finding | Change |
| --- | --- |
| Any penalty moved a replica. | The threshold became half of the highest penalty, and c8c73305 replaced it with [a stricter rule](../docs/cuts.md#the-root). |
| The backoff was in the memory of the leader, so a move of the leader reset it. | Every node counts the moves in its directory. |
| After two moves of the leader, the most distant learner applied an entry 2.1 and 1.4 s after the leader, and the voters within 0.25 s. | Voters keep connections to all remote replicas. The simulated delay, with dials of one round trip, falls from 316-436 to 238-289 ms. Real dials take three. |
| Readers on a joining replica asked it first, and waited up to 235 ms longer in the simulation. | It is the last choice in its region. |

We blamed these moves, and then TCP's windows, for a lag p99 of 2.2 s in that run. Both guesses were wrong: the cause was the CPU time of pins.
Root entries there had 2.8 KB, so [rounding](cut-reports.md) gained almost nothing. That was not traced.

## Other targets

| Target | Measurement |
| --- | --- |
| 20,000 idle cells on six nodes: 0.1 cores each | 0.45-0.67 cores, one run. The profile is [still flat](idle-cells.md). |
| 10,000 clients, each with a session, a watch and one request/s: 1.4 cores | 5.7 cores, one run. System calls take 54%, and no function of a node stands out. |
| Small scans at a cut grow from 3 to 12 nodes | No. See below. |

Small scans, in thousands per second on three nodes and on twelve: 27.7; 49.4, then 31.5; 26.6, then 27.5; 23.7 and 26.0; 23.1 in runs of 2 s, and 29.5; 25.9 in one of 7 s.
Without the throttle for first pages, one run gave 27.8; 35.0, so the throttle is not the only limit. The twelve nodes were 70-95% busy, and the generator used five to seven cores.
In a profile, the scan's handler and its pages took a fifth of a node's time. The event loops, which carry the unbatched writes, took a third, and the growth of the heap a sixth.
