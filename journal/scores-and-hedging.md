# Scores and hedging

## Problem

[Quorum reads](quorum-reads.md) freed a read from its leader, but not from the node that received it. During a stall of 100-400 ms, 43% of the reads on three nodes still took over 50 ms, and 12% on twelve.
The client left a silent node after 350 ms, by closing the connection. A gateway moved a forwarded get after 50-100 ms. Only a client with routes noticed a slow node, by Little's law, once it had twice the latency of the others plus 20 ms.

## Design

`flow.PeerScore` holds two observations of one peer: the time for which it has owed a response, and a recent latency that rises quickly and decays. The Go client has one for each connection, and each client loop of a node one for each peer, fed by its read probes.
[The protocol page](../docs/protocol.md#slow-nodes) has the rules. They replace `client/route_load.go` and the prober's own timing. c5c947a2 has the variants, behind environment variables.

| Question | Options | Choice and reason |
| --- | --- | --- |
| One signal, or two? | Only the latency; also the silence. | **Two.** On separate machines, a first result takes 20-35 ms and a receipt about 10. A limit on the latency alone would, by that estimate, fire near the old p99. |
| Which latency? | That of every operation; that of the first result of each request. | **The first result.** The others may wait for another region or an election. The send times belong to requests and not to calls, because the model showed that a node seems fast once hedges overtake all its results. |
| The baseline | The other connections; the median of the scores; the median of all latencies. | **All latencies.** A client without routes has one busy connection. With the median of the scores, recurring stalls raised their own limit, and the model never left that node. |
| Repeat an attempt, or move it? | Keep both; abandon the first. | **The client keeps both,** because a false alarm must not cost latency on machines that all stall at times. A gateway abandons, because its calls have one attempt, and does so only if the node has answered neither probes nor requests. |
| A refused original | Cancel the hedge; let it continue. | **It continues.** Otherwise a refusal would become an unknown outcome. |
| Where does a bypassed call go? | The standby node, which forwards it; another replica. | **By the rate of the client;** see below. |
| What does a gateway score? | Its forwarded requests; its probes. | **Probes,** whose delay does not depend on the operation. A node that only led one cell got none, so the first version missed its stalls. Each query now probes the leader too, in the frame of the read. |

These versions failed in the model of `client/region_model_test.go`:

- A score that decayed towards the next sample, but towards 0 without one, jumped above the limit when its node was tried again. That node stayed bypassed.
- Without a lower limit for the return, a node with 50 ms stalls was back before each next one.
- The gaps between the responses of a busy connection are shorter than a round trip, so the first request after a pause looked like a stall. The limit now covers a round trip.

## On separate machines

The questions were these:

1. Which change lowered the saturated rate of one region by 8-13%?
2. Do hedges and bypasses shorten the tail where packets cost CPU time and every machine stalls at times, and what do they cost at saturation?
3. Does one region carry its peak with one connection for each of 6,667 services?
4. Does the final version keep the saturated rate, and serve the peak beside a slow disk, two slow servers and a zone that is cut off?

Each cluster had 12 servers and 12 generators of eight cores, with TLS, 400 cells, 12M or 24M keys, 667 connections and only the small scans. Each run started a new cluster, and measured 12 s at the peak of 3.83M requests/s, or 8 s with 600,000 in flight.
**The hosts withheld 0.5-2.2 cores from the average server, and up to 5.4 from one. That changed from run to run, and moved the results more than most variants did.** No answer was wrong.

The p99 of a run is mostly that of its slowest generator, which lost up to six of its eight cores. The tables therefore give the *median generator's* p99. *Steal* is the mean of the servers, in cores.
Runs whose load ended too late, or whose generators did not all finish, have no result and are left out. Three of the latter had requests that were stuck for seconds; see [What remains](#what-remains).

### The loss of the earlier design

| Million requests/s; steal | | | | |
| --- | --- | --- | --- | --- |
| 0.5 | 9.21; 1.1 | 9.96; 0.8 | 9.32; 0.9 | 10.14; 0.6 |
| With the memory accounts (e56e15ad) | 8.28; 1.0 | 9.52; 0.8 | 10.03; 0.7 | 9.60; 0.7 |
| With quorum reads and follower commit (c0fa896b) | 10.87; 0.5 | 8.52; 1.0 | 8.83; 0.8 | 9.49; 0.7 |

The means differ by 2-3%, and by about 7% at equal steal, so this did not find the change. The ring of keys, which was the suspect, has 2% of the profile. **The rate follows the bytes:** every version stops at 300-350 MB/s from each server, with 1.6 idle cores.
A request costs about 410 bytes on 0.5, and 430-450 now. The replies to probes are 2.5% of them.

### Variants at the peak

| Variant | Read p50, ms | Read; write p99, ms | Thousand packets; forwarded operations/s of a server | Steal |
| --- | --- | --- | --- | --- |
| 0.5, four runs | 33-40 | 101-145; 140-178 | 25-27; 43-99 | 1.4-1.7 |
| No scores, two runs | 32, 35 | 98, 114; 118, 138 | 24-27; 74-110 | 1.2-1.3 |
| Bypass only | 30, 38 | 68, 93; 86, 123 | 25-30; 71-79 | 1.0, 1.7 |
| Also hedges at a stall, four runs | 28, 31, 38, 50 | 57, 65, 95, 173; 70, 82, 128, 240 | 21-27; 100-182 | 0.7, 0.9, 1.5, 2.1 |
| **Also hedges of late gets,** four runs | 34-39 | 77-90; 92-132 | 25-26; 85-112 | 1.1-1.5 |
| That, with a bypass to another replica | 40, 41 | 105, 102; 351, 139 | **34**; 42-44 | 1.4-1.5 |
| That, with a lag limit of 2.5 medians | 40, 49 | 113, 203; 134, 304 | 21-24; 97-122 | 1.7, 2.1 |
| No routes at all | 40, 42 | 213, 248; 273, 282 | 14; 252-255 | 1.5-1.6 |

At equal steal, scores shorten the read p99 by about a quarter. The separate gain of each kind of hedge is within the noise there; only stalls show it. **Half of 0.5's p99 would be 1.5 times the median,** and the median is about three round trips of the machines' own pings.

### Variants at saturation

| Variant | Million requests/s; steal | Thousand forwarded operations/s |
| --- | --- | --- |
| 0.5, beside the next three rows | 8.50; 1.1. 8.21; 1.4. 8.01; 1.2 | 108-152 |
| The standby forwards | 8.12; 1.0. 7.09; 1.4 | 206-222 |
| That, with [longer intervals](client-intervals.md) | 8.30; 1.2. 8.49; 1.0. 6.93; 1.6. 7.95; 1.2 | 185-217 |
| **Another replica,** with longer intervals | 8.31; 1.2. 7.93; 1.4 | 117-130 |
| A node lags if a fifth of its gets is late (e9e44f80) | 5.06; 1.7. 6.59; 1.2, against 9.21 and 9.07 on 0.5 | 252-281 |

Forwarding costs bytes, and further connections cost packets. At the peak, a client has 5,750 operations/s and packets decide. At saturation it has 12,000 and bytes decide. `alternateRatePerNode` puts the change between those two, and was not tuned further.

**The last row was a wrong guess.** Some runs had requests that were stuck for 2 s on a slow node whose first results were still prompt. Counting late gets removed most of those, but bypassed healthy nodes too, also on emulated links (1.85M against 2.17M/s).

### What else these runs showed

- **The log exchange sent 3-4 MB/s for each server, into the nodes that were already slow.** A follower with a slow link sees every leader as overdue. The exchange now needs a silent leader, which left 0.5-2 MB/s.
- **The [penalty](leadership-penalty.md) demotes two to four of twelve servers here,** and moved 80 and 152 leaders in 12 s, against 0 and 21 on 0.5. Those servers had lost up to half of their CPU time, but the target was a tenth of 0.5's changes.
  Without any penalty, the saturated rate and the tails were no better (7.85, 6.53, 7.66 and 6.31M/s, against 7.81, 8.48, 8.96 and 7.41). Letting routes ignore the `slow` flag showed no clear gain either, and was not kept.
- **The [shorter retransmission timeout](packet-loss.md)** about doubles the retransmissions, which remain under 0.03% of the segments.

### The final version

A second cluster was noisier. It ran 9a5bf903 with the reference count of 16 clients, alternating with 0.5. [The manual](../docs/performance.md#slow-machines) has its table.
With a count of 32, the saturated rate was 6.18, 7.57 and 6.56M/s, at a steal of 1.3, 1.3 and 1.9. That decided for 16. The peak had 33, 46 and 0 changes of leader in 12 s, against 0, 43 and 18 on 0.5.

| Fault at the peak, for about 11 s | Failed requests of about 46M | Median generator's read; write p99, ms | Longest write outage, s |
| --- | --- | --- | --- |
| One zone is cut off | 1, 58 | 148, 169; 174, 173 | 1.7, 4.7 |
| One disk is limited to 15 MiB/s | 15,442, 0 | 117, 112; 183, 154 | 2.8, 1.9 |
| Two servers stop for 30 of every 42 ms | 0, 915,363 | 187, 160; 283, 199 | 1.6, 6.3 |

Both large counts are from one generator alone, on a host that withheld over five of its cores. The outages include that generator's view. A third round was lost to a late start, and 0.5 did not run beside these.

## On emulated links

`make bench-region` with a round trip of 2 ms, and single runs of 8 s. Latencies are read; write p99 in ms.

| Scenario | Result | Target | Met |
| --- | --- | --- | --- |
| No fault, 6 nodes | 25; 31, against 23; 31 on 0.5. 0.144 packets for each request, against 0.149. | At most 5% more packets | Yes |
| `saturation`, 6 nodes, three alternating runs on a busy host | 1.78, 1.52, 1.79M/s, against 1.78, 1.45, 1.65 | No lower | Yes |
| `stalls`†: reads of a stall above 50 ms, on 3, 6 and 12 nodes | 4.1%, 0.7%, 4.5%. Without a fault, the twelve nodes had about as many slow reads. | Under 2% | On 6 nodes |
| `pauses`†, 3 and 12 nodes | 35; 84 and 73; 97, against 29; 44 and 47; 65 without a fault | 1.5 times | Reads on 3 nodes, writes on 12 |
| `zone-cpu=25`, 6 nodes | 32; 61, and no error. `zone-kill` had 30; 37. | No worse than a kill | Nearly, for reads |
| `zone-cpu=5` | 20,732 errors, and a write outage of 3.6 s | No error | No |
| `two-slow` | No error, an outage of 0.9 s | 1 s | Yes |
| `slow-disk` | 26; 34, and no error | | |
| `disk-and-link` | No error, an outage of 2.2 s | 1 s | No |
| `disk-and-peers=35` | 729,912 errors, an outage of 6.1 s | 1 s | No |
| `node-loss=30` | 28 ms for all requests after 2 s | 3 times | Yes |

† Before the penalty and the final parameters. All other rows except `saturation` ran at 900,000 requests/s on 40f8db43, which had the rule for late gets that was then removed.

The final version (67e00399) then alternated with 0.5, once for each row. No request failed. Three nodes had 1M requests/s, and the others 900,000.

| Scenario | 0.5 | Now | Target |
| --- | --- | --- | --- |
| `stalls`: slow reads on 3, 6 and 12 nodes | 59%, 27%, 10% | 2.0%, 1.6%, 0.6% | Under 2% |
| `stalls`: write p99 on the same, ms | 266, 240, 101 | 229, 208, 93 | |
| No fault, 6 nodes: read; write p99 | 30; 43 | 27; 35 | |
| No fault, 12 nodes | 30; 41 | 36; 46 | |
| `pauses`, 6 nodes | 75; 84 | 25; 36 | 1.5 times those without a fault |
| `zone-cpu=25`, 6 nodes | 502; 497 | 35; 62 | Those of a kill, which were 30; 37 above |
| Packets for each request without a fault, on 6 and 12 nodes | 0.138, 0.245 | 0.141, 0.223 | At most 5% more |

## With Reno and the scheduler

The questions were whether saturated runs still have stuck requests, and why they were slower than on 0.5. Two further clusters of 12 servers alternated 65ad52e6 with 0.5, three times each.

| Load | 65ad52e6 | Release 0.5 |
| --- | --- | --- |
| The peak, on older processors: read; write p50, ms | 39, 40, 47; 45, 47, 55 | 36, 38, 39; 50, 52, 54 |
| The same: the median generator's read p99 | 73, 84, 101 | 97, 121, 100 |
| The same: cores of a server's process | 3.3 | 3.0 |
| 600,000 in flight there, million requests/s | 7.28, 6.39, 6.96 | 7.80, 8.11, 6.19 |
| 6,667 connections there | 1.3% failed in one run, and two did not finish | None finished |
| 1,100,000 in flight, on the other cluster | 7.68, 9.54, 9.26 | 8.61, 7.06, 10.00 |
| The same: read p99, ms | 466, 291, 338 | 931, 1,158, 504 |

No request failed at the peak, or in the six saturated runs of 65ad52e6. The loss at 600,000 in flight probably comes from the longer client interval, which a closed loop turns into a lower rate. With more in flight it is not visible.
The profiles give the read rule about 3% of the CPU time. With 6,667 connections no client has routes, so a server sends 224 MB/s, where those machines saturate at 220-260.

On emulated links, six nodes at 900,000 requests/s ran once for each version at 45a2a9ee:

| Scenario | Errors; longest write outage, s | The same on 0.5 |
| --- | --- | --- |
| `disk-and-peers=35` | 0; 0.4 | 0; 2.5 |
| `disk-and-link` | 0; 2.0 | 1,117,943; 6.6 |
| `zone-cpu=5` | 0; 2.9 | 461,289; 3.7 |

## What remains

The stuck requests and the errors of `disk-and-peers=35` in this list did not recur in the runs above.

- **Writes still wait for a stalled leader.** Only a transfer helps them.
- **A saturated region has requests that are stuck for seconds** in about a third of the runs. A demoted node's replicas are then far behind, and its queue of replies overflows. Release 0.5 had one such run in about 15. The cause is not established.
- **The bytes of a request set the saturated rate** on these machines, and each bypass by forwarding adds to them.
- **The median is about three round trips of a ping,** which itself takes 10-20 ms there. One round trip is spent waiting for frames. Reads that a client confirms itself would save another, but double its packets.
- The failures of `disk-and-peers=35` and `zone-cpu=5` were traced later, to [the congestion control](congestion-control.md) and to [overdue leaders](overdue-leaders.md).

## Clients that are short of CPU time

In two runs, one generator lost six of its eight cores, and failed 555,000 and 721,000 requests. It could carry about half of its rate, so an open loop must fail some. It also closed connections after 0.9-2 s without an answer to a ping, and so paid for new handshakes and repeated attempts.
A busy client now waits for six times the median latency of its calls, up to 10 s, and a timer that fires late declares no stall. Only the model shows a gain: later runs still had generators that failed up to 915,000 requests, against at most 53,000 with the client of 0.5. Whether the new client fails more there is open. A generator with a tenth of its CPU time still fails the arrivals that it cannot send.

One client for each generator, at 320,000 requests/s, had a read p50 of 17 ms. One of twelve generators left requests unsent. The generator runs each client on one thread, so that limit is its own.

## An independent test

Nine real nodes ran on six shared cores: six in one region, and three 80 ms away. About once or twice per second, one of the six stalled for 20-400 ms. One fault in ten was a kill, a drain or a pause of 2 s instead.
Each key had one sequential writer, so each result of a conditional put, delete or bounded increment was predictable. Open loops checked counters for repeated and stale values. A tenth of the calls were cancelled or had short timeouts.

| Run | Calls | Hedges sent | Hedges that won | Wrong results |
| --- | --- | --- | --- | --- |
| Routed, plain, gRPC and sequential clients | 954,000 | 1,785 | 1,303 | 0 |
| The same with the race detector | 510,000 | 1,773 | 1,180 | 0 |
| Four nodes of 0.5, and a round trip of 20 ms | 348,000 | 10,665 | 5,791 | 0 |
| The same with the race detector, after the fixes | 268,000 | 9,377 | 4,003 | 0 |

It found three bugs, which are fixed:

- Beside 2,000 busy clients, a node asked for an interval of 126 ms. A caller with a few gets in a row then waited that long for each, and its gets with a timeout of 100 ms expired unsent.
  Of those gets, 40 of 75 failed, at a median of 84 ms. With the client of 0.5 that was 1 of 95 at 41 ms, and with `window.intervalLimit` it is 2 of 95 at 40 ms. A connection with less than 50 operations/s now keeps to about 20 ms.
- A standby node in another region lagged forever once it had been probed, and got 10 pings per second.
- The first search for late gets visited the ID of each attempt since the client had lost its standby connection, with the mutex.

**Open:** a sequential caller cannot tell a call to another region from a stall. With 3% of such calls and no fault, it counted 84 stalls and began to bypass a node 11 times in 20 s, and had 232 pings instead of 6.
Both of its connections then lag most of the time, so it has no connection for a hedge. Under the faults above, 23 of its local gets took over 100 ms in 120 s, against 14 with the client of 0.5.
Without remote calls, those counts were 4 and 21. A hedge to a lagging node would help, but would repeat each remote call. The client would have to know which keys are remote.
