# Congestion control within a region

## Problem

`make bench-region` with `disk-and-peers=35` failed about half of its requests, although no leader withheld entries. [Two](leadership-penalty.md#the-stall-beside-a-slow-disk) [earlier](scores-and-hedging.md#what-remains) traces had looked at credits and at admission.

A count of the attempts by outcome, target and latency showed this on a healthy node, once the third voter's disk had stalled:

| Operation, over a link with a round trip of 72 ms | Latency |
| --- | --- |
| A write on the local leader, which uses the connection of the consensus loop | 96 ms |
| A local read, whose probes use the connection of the client loop | 300-500 ms |
| A forwarded request, in the lowest lane of that connection | No answer in 2 s |

`ss -ti` then showed that second connection with `bbr ... mrtt:1.51 rtt:74.651 cwnd:12 notsent:134220`, and a delivery rate of 1.5 MB/s.

**BBR sets its window to twice the product of its bandwidth estimate and the shortest round trip of the last 10 s** (`net/ipv4/tcp_bbr.c`). When the round trip grows fiftyfold, that window carries a fiftieth, and the estimate follows it down.
The connection of the consensus loop had never left BBR's startup phase, and kept a window of 166 packets. That is why replication looked healthy.

## Options

All runs have three one-core nodes, a round trip of 2 ms and an MTU of 9,000, and last 8 s. The machine was shared with other work, at a load average of 100-150 on 32 CPUs. Each figure is the failed requests of one run.

| Scenario, requests/s | BBR | CUBIC | Reno |
| --- | --- | --- | --- |
| `disk-and-peers=35`, 250,000 | 1,013,000; 982,000; 1,042,000; 1,002,000 | 0 | 27,000† |
| `disk-and-peers=35`, 170,000 | 352,000 | 12,000 | 0†; 0 |
| `disk-and-link`, 170,000 | 659,000 | 231,000 | 17,000†; 119,000 |
| `link-loss=5`: read; write p99 in ms, without an error | 39; 50 | 26; 35 | 25; 37 |
| `node-loss=5`: the same | 34; 43 | 26; 40 | 40; 53 |

† No leader moved during the fault. In the one log that was read, other work had got the node with the slow disk demoted before.

| Question | Choice and reason |
| --- | --- |
| Which algorithm? | **Reno.** It is the only one that every kernel allows without a privilege. CUBIC was no better here, probably because it ends its slow start when the delay rises. |
| Which sockets? | **Those between the nodes of one region.** On a long path with random loss, Reno is much slower than both others, and the distance of a client is unknown. |
| Before the handshake, or after it? | **After it,** when the peer is known. Both had no error in `disk-and-peers=35`, and 119,000 against 176,000 in `disk-and-link`. Without a fault, the p99 was 53; 65 and 48; 57 ms. |
| Replace any default? | **Only BBR and CUBIC.** An operator who has selected DCTCP has configured the switches for it. |

The cost is that loss lowers the window. At 5% loss, 2 ms and an MTU of 1,500, the usual formula gives a connection about 4 MB/s, as it does with Linux's default, CUBIC. That MTU was not run.

## Late reads made it worse

A get that had waited about 90 ms for its probe moved to another replica. If all links of its node were slow, it then took the same link again, with its value, and needed 220-1,200 ms instead of 110 ms.
A get now stays unless another voter answers its probes in time. In `disk-and-link` with Reno, three runs failed 17,000-176,000 requests without that rule, and four runs 0, 0, 0 and 47,000 with it.

## Result

Three alternating rounds at 170,000 requests/s, with both changes and [the rule for overdue leaders](overdue-leaders.md). The emulation itself delayed 12-45% of the packets by over 1 ms.

| Scenario | Failed requests before | After | Longest write outage before; after |
| --- | --- | --- | --- |
| `disk-and-peers=35` | 203,000; 454,000; 469,000 | 0; 0; 0 | 4.8; 0.9 s |
| `disk-and-link` | 498,000; 592,000; 340,000 | 47,000; 0; 0 | 4.8; 1.1 s |

At 250,000 requests/s, three further runs of `disk-and-peers=35` had no error either.

## What remains

- **In `disk-and-link`, the p99 is still 1-2 s.** Writes there take 130-250 ms, which is close to the 300 ms that [admission](overload.md#the-exact-rules-of-admission) allows. It refuses some at the onset, and its limit then grows by about a quarter in each period.
- **The separate machines use BBR too,** and their round trip under load is far above its minimum. That could explain their [requests that are stuck behind a full queue of replies](scores-and-hedging.md#what-remains), but was not measured there.
  [One earlier run](forwarding.md#what-did-not-help) with Reno had the same median and p99.

## An independent test

`node-loss=5` with `-mtu 1500` ran once for each version, on three one-core nodes at 30,000 requests/s. No request failed, and no leader changed. The versions differ in more than the algorithm, and a higher rate was not tried.

| Version | Read p99, ms | Write p99, ms | Write outage, ms |
| --- | --- | --- | --- |
| 0.5, with BBR | 299 | 248 | 444 |
| 6b569b1b, with Reno | 38 | 52 | 110 |

A kernel that refuses the option was not run. `TuneForRegion` ignores the errors of both calls, so the connection then keeps its algorithm.
