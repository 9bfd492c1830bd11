# One credit for the appends to each peer

## Problem

At the [full peak](congested-networks.md#the-full-peak), single links carried only about their share of the traffic. The control lane of such a link stayed
full for minutes, and clients saw write outages of up to 163 s in cells that had a healthy majority.

## Reproduction

The simulation had no limit for one link, so 89da600 adds one. A region has 12 nodes and 192 cells. The 16 cells of one node get large values, so that its
busiest link carries 5.2 MB/s. Temporary counters on the lanes of that link showed two stages.

| Link | Control lane | Lanes of replies and requests |
| --- | --- | --- |
| 80% of its demand | It grows by 1 MB/s, and is full after 33 s. Between 40 and 48 s it is offered 42 MB/s. | They send nothing. |
| 10% for 3 s, then 102% | It is full in each sample of the next 48 s. It is offered about 47 MB/s, and drops 88% of that. | They send nothing. |

- **Any standing queue of appends starves the lower lanes.** Only the gateways at the two ends of the link notice. Our first measurement took all gateways together,
  and found outages of about 1 s. The tests now have separate clients for those two.
- **An overflow sustains itself.** After a dropped append, the Raft library probes with up to 1 MiB, and repeats that after each heartbeat reply. Eleven cells thereby offer
  nine times the capacity of the link, even after that has risen above their demand.

## Decision

[Flow control](../docs/flow-control.md#replication) describes the three mechanisms: the credit, the transfer of leaderships, and a relay for writes.

**Withheld entries stay in the log.** The library counts them as sent, and the host keeps only an index range for each follower. It needs no change of the library, and no
memory beyond the retained log. Dropping the messages instead would start the probes that caused the overflow.

**Marks return the credit, not Raft's acknowledgements.** Those would need a record for each message, and a rule for each way in which one is never acknowledged. They
also include the follower's fsync. A mark follows each 64 KiB, and its return covers all bytes before it, lost ones included.

**The limit is a delay.** A fixed size cannot suit both 5 MB/s and a loopback, so each mark yields the bytes that the link delivers in 50 ms.

A lower limit for each cell was not built. With 25 cells on a link it would have to be about 10 KiB, which one cell with large values cannot work with.

## The gain of each mechanism

The figures are the failed requests of about 28,600, and the longest write outage of any group of clients, in 12 s with seed 1. A request gets one attempt.
Each of the middle rows disables one mechanism in f5ca595.

```sh
go test ./internal/tools/simulation -v -run 'TestLinkBelow|TestLinkWithout|TestLeadersLeaveNodeThat'
```

| Version | One link at 80% | One link at 10% for 3 s, then 102% | All replication links of one node at 80% |
| --- | --- | --- | --- |
| 89da600, with the earlier gateway and transport | 283; 2.96 s | 3; 11.5 s | 2,780; 4.32 s |
| Without the credit, and so without transfers | 0; 3.01 s | 0; 2.50 s | 2,408; 4.16 s |
| Without transfers | 0; 0.14 s | 0; 0.45 s | 178; 1.09 s |
| Without the relay | 0; 0.13 s | 0; 0.46 s | 0; 0.19 s |
| f5ca595 | 0; 0.13 s | 0; 0.43 s | 0; 0.21 s |
| Its number of transfers | 3 | 11 | 6 |

- Without transfers, followers still lag at the end of all three runs, so their cells would not survive the loss of another node without an outage.
- The relay matters in other seeds. Of seeds 1 to 6 of the stall, three had 24 to 63 refusals without it, and none had one with it. The longest outage fell from 1.00 to 0.61 s.

## What failed

- **A mark for each quarter of the limit, and one on each tick.** Too many bytes entered a stalled link before the limit fell, and its outage was 1.5 s. With a mark
  for each 64 KiB it was 0.8 s.
- **Transfers in an overloaded region.** With two of three nodes stopped for 85% of the time, every link has a backlog. Transfers there ended in elections, and raised the longest
  outage from 1.3-1.7 s to as much as 3.6 s. A bound on the median round trip did not end that, because pings bypass the loops. Bounds on the fsync latency and the loop delay did.
- **Transfers for a hot cell.** It overloads the links of any leader. The p99 of the other cells was 160 ms, where its test allows 8. A link that one cell dominates now moves no leader.

## What remains

- The credit has not run on real machines with a slow link.
- A link that one cell dominates keeps its backlog, and so does a link to another region.
- A follower that falls behind the retained log first tries to copy its cell from the leader, over the slow link.
