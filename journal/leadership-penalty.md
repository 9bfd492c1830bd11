# One penalty for slow nodes

## Problem

Release 0.5 had separate rules for a slow node, a saturated one, a starved one and a slow link. Each node compared its own measurements with a median twice a second, and acted after 3 to 7 s.
None saw a node that stops for 50 of every 200 ms, or one that loses packets. Beside a slow disk, [cells stalled for 18 s](region-benchmark.md#cells-that-stall-beside-a-slow-disk).

**All figures of real processes below are from a machine that was shared with other work,** at a load average of 40 to 210 on 32 CPUs. Its saturated rate varied between 380,000 and 720,000 requests/s.
Only large differences count. The runs are `make bench-region` with three one-core nodes.

## The stall beside a slow disk

A trace of the credit of each link, in `disk-and-peers=35`, showed three causes.

1. **A follower counted as current by what it was sent.** Each leader now times one entry for each voter until its acknowledgement, and a voter counts only while that takes less than the delay of a link. The leader's own disk counts in the same way.
2. **The credit took the latency of a link for a queue.** With a round trip of 85 ms and an allowed delay of 50 to 60 ms, the limit fell to 128 KiB. The allowance for a required peer used the round trip that *most* nodes observe, which is short for one slow link, and unknown once the third node is down.
   It now also uses the shortest of the link's last ten pings. The limit was then mostly 400-1,000 KiB.
3. **A node with a stalled WAL kept its clients.** Its peers saw it as down, so nobody judged it. It now gets the full penalty.

| Failed requests, in thousands | Before | Cause 1 alone | Also the penalty | All |
| --- | --- | --- | --- | --- |
| 300,000/s for 12 s, round trip 12 ms | 1,122, 542 | 293, 444, 210, 211 | 396, 529 | |
| 200,000/s for 12 s, round trip 12 ms | 479, 250 | 34, 200 | 15, 120 | |
| 150,000/s for 8 s, round trip 2 ms | 270 | | | 0 |

The longest write outage of the last row fell from 5.3 to 1.8 s. Three further runs with all three changes failed 444,000 to 990,000 requests, while other work took about half of the nodes' CPUs. In at least one of them, a node had a penalty for its CPU before the fault.

**The scenario still fails at 250,000 requests/s:** two runs of 7 s with a round trip of 2 ms failed 709,000 and 853,000 requests, with write outages of 4.1 s. The errors start when the slow disk counts as stalled.
In the traced run, no leader withheld an entry from the healthy follower, and that link was almost idle. The gateways refused the requests as overloaded, or as waiting for the node that serves the key. That cause is not traced.

- **The last ping in place of the shortest** let the queue of a narrow link raise its own allowance. The backlog then sat in the link, and `TestLeadersLeaveNodeThatCannotReachMajorityAtTheirRate` refused 21 puts.
- **A fixed delay made every follower required in an overload.** A leader then divides its bandwidth evenly, and commits less. The goodput with values of 256 KiB fell from 66 to 64 puts/s, as the mean of eight seeds. With twice the usual wait of the region it is 66 again.

## Design

[Flow control](../docs/flow-control.md#slow-nodes) has the rules. Each node keeps a *lateness* for the pongs and for the acknowledgements of each peer, and sends both in its pings. The recipient takes the median, and publishes the resulting penalty in its pongs.

| Question | Choice and reason |
| --- | --- |
| Who decides? | The peers judge, and the node only counts their verdicts. A transfer needs the leader to run anyway. One published penalty keeps two leaders from passing a cell back and forth, and release 0.5 honours it. |
| Pings, or acknowledgements? | Both, separately. Pings bypass the loop and the disk, and their 50 ms can be in phase with a stall. Many peers share no cell with a node, and would outvote those that see its disk. |
| A mean delay, or a share of late ticks? | The share. One stall of 200 ms has the same mean as four of 50 ms, and only the latter predict more. |
| What is the baseline? | The observer's other peers, on the same tick. An observer that is slow itself then blames nobody, and the onset of an overload needs no rule of its own. |

## Versions that failed

| Version | Failure | Change |
| --- | --- | --- |
| Late above 1.5 times the median plus 20 ms | `noise` demoted a healthy node, and the p99 of the other two rose to 1.2 s. | The ticks of a stall and of its catch-up count an eighth. A first penalty yields to a much slower node. |
| The same | A uniform overload moved up to 8 leaders. Equal nodes had waits of 0.4 and 3 s. | The margin grows with the square of the queue delay. |
| Twice the median plus 15 ms | The weak node of the simulation was never late: it answers after 70-100 ms, and the others after 53 ms. | No factor on the round trip. |
| No allowance for jitter | The model of 12 noisy machines had a penalty after 0.85 s. | Four times the jitter, as in TCP's timeout. Of nine combinations of that factor (4, 6, 8) and the factor of the noise (0, 4, 8), only 4 and 8 passed. That pair also passes eight other seeds. |
| Pings had no margin for queues | With two of three nodes stopped for 85% of the time, one was demoted, and the outage was 3.7 s. | Pings use the usual wait of acknowledgements. |
| Only lateness delays the return | A starved node is on time without its work, and took it back. | Its own CPU shortage still postpones the return. |
| The region's usual wait was a median | On six real nodes, a zone with a quarter of its CPU got no penalty, and the p99 was 442-557 ms. Its two nodes, and one with most of its followers there, made half of the region look busy. | It is the value that two thirds of the nodes reach. The p99 after 2 s is then 47 ms, against 205 ms before this design. |
| Every silent tick counts an eighth | A disk with syncs of seconds got no penalty before it counted as stalled. | Silence beyond 1 s counts fully. |

Faster transfers exposed two older faults. A transfer to a node that then went silent refused writes for 2.3 s, so the loss of the successor now cancels it.
A gateway used no demoted voter as a relay around a failed channel to a live leader, so that leader was never demoted.

## What remains of the old mechanisms

| Mechanism | Result |
| --- | --- |
| Demotion, saturation and starvation | Replaced. Their tests in the simulation pass unchanged. |
| `BacklogTrend`, `OverloadOnset`, and five guards of the rule for slow links | Deleted. |
| The transfer for one slow link | Kept, on the peers' verdict. One observer cannot penalize a node, and without a transfer [the follower lags for as long as the link is narrow](append-credit.md#the-gain-of-each-mechanism). |
| `flow.Return` | Kept. Without it, a client returned to a node whose replicas were behind, and a node led groups while it still copied a cell. Peers see neither in acknowledgements. No benchmark was run without it. |

The code without its tests is about 190 lines longer, not shorter. The timers of acknowledgements and the cause of a penalty are new.

## Measurements

Each figure is one run of 8 s. Latencies are in ms. *Before* has quorum reads and follower commit, and the clients of both columns have no scores for nodes.

| Scenario | Rate | p99 after 2 s, before; after | Write outage | Leader changes |
| --- | --- | --- | --- | --- |
| `pauses` | 150,000 | 102; 57 | 257; 128 | 0; 16 |
| `zone-cpu` | 150,000 | 221; 188 | 475; 583 | 13; 16 |
| `noise` | 150,000 | 147; 188 | 294; 378 | 0; 0 |
| `pauses`, first version | 360,000 | 94; 53 | 185; 160 | 0; 16 |
| `zone-cpu`, first version | 360,000 | 1,835; 78 | 1,326; 687 | 16; 16 |
| `two-slow`, first version | 360,000 | Both fail about 1M requests | 2,776; 2,039 | 0; 13 |

At 360,000 requests/s, the p99 was 43 ms without a fault, and 90 ms after killing a zone. With the final version, a node with a quarter of its CPU lost its first work after 0.55 s and all after 0.8 s.
The pausing node took 2.4 and 3.3 s, and 0.9 and 1.5 s in the first version. The margins against noise cost that time.

These runs precede the last correction of the region's usual wait, which also lowered the margin for short queues.

With that correction, at 250,000 requests/s, the p99 after 2 s was 82 ms without a fault, 164 ms with `zone-cpu`, 49 ms with `zone-kill`, and 66 ms with `noise`, which moved no leader. `pauses` had 295 ms, and got no penalty in its 7 s.

**On six nodes that share eight CPUs, `pauses` gets no penalty.** At 100,000 requests/s, the p99 after 2 s was 70 ms before, and 74-90 ms after. Acknowledgements take 22 ms there, with a jitter that hides another 50 ms.

| Three nodes; runs whose generators started late are missing | Before | The penalty | Also slices of apply |
| --- | --- | --- | --- |
| `saturation`, thousand requests/s | 625, 463, 433 | 529, 517, 409, 571 | 616, 455, 573 |
| `two-slow` at 200,000/s: failed requests; write outage | 41,000; 1,112 | 177,000; 1,109 | 260,000; 1,773 |

The saturated rates cannot be told apart. In one of the four runs, a node lost its leaderships without an injected fault, while other work used its CPU.

**Leader changes on real machines are not measured.**

## Beside release 0.5

One of three real nodes was stopped for 90 ms of every 100 ms, for 12 s, beside 1,500 writes/s. Unless stated, a row is one run. No write failed.

| Release of that node; of its peers | Its leaderships before; after |
| --- | --- |
| 0.6; 0.6 and 0.6 | 9; 0, in both of two runs |
| 0.5; 0.6 and 0.6 | 5; 0 |
| 0.5; 0.5 and 0.6 | 4; 0 |
| **0.6; 0.5 and 0.5** | **2; 4** |

**Open.** A penalty needs the lateness from two peers, and release 0.5 reports only a round trip. Deriving a lateness from that would restore a second rule, for the duration of an upgrade.

These runs also showed `link_delay` as the cause, 4 s after the stops had ended. The decaying lateness is constant between two pings, which counted as a rise, and the node's own measurements were normal again.
That cause now replaces another only if the lateness rises (`TestSlowCauseRemainsWhileLatenessDecays`).

## Acknowledging before applying

A turn of the consensus loop already sends and logs before it applies. In one experiment, each turn also applied the entries of followers for at most 2 ms, from a queue of groups, and then read its sockets again.
The last column above shows no gain in one run, so that code is not in the product. We infer that the client loops of the slow nodes use the CPU time that it frees. [A later attempt](deferred-apply.md) lost. Flushes are not deferred either.
