# Congested networks

All runs used eight-core virtual machines with TLS, 12 servers and 12 generators in each region. Their traffic passes through tunnels on their
own cores, and their speed differs by up to a factor of 2. Each figure is one run.

## Problem

With [background work throttled](background-work.md), one region at 3.83M requests/s still failed 5-8% of most generators' requests in one run, and none in
the next. On another set of machines it served only two thirds of that rate even without large scans, and 33a7810 about 40%.

The queue of the network device overflowed on the slowest servers. A server exchanged about 60,000 packets/s with its 56 client connections, against
10,000 with its peers. Peers had the bytes instead: 80 MB/s each way.

## Choice

`flow.LinkLoad` estimates the typical regional round trip. Client connections exchange one frame per half of it, and frames to peers are compressed with
S2 while it is long. A temporary build switched each on one cluster, with 12M keys and 300,000 requests in flight:

| Variant | Million requests/s | Write p99, ms | Packets/s that a server sends |
| --- | --- | --- | --- |
| Neither | 2.39 | 620 | 25,500 |
| Client frames at half the round trip | 3.55 | 275 | 10,800 |
| Compression | 3.52 | 225 | 19,900 |
| Both (chosen) | 4.27 | 154 | 9,100 |
| Both, with client frames at the whole round trip | 3.97 | 160 | 7,700 |

At 3.83M requests/s in an open loop, 30% of the requests failed with neither, and none with both. Compression takes 7% of the server's CPU time.

Rejected:

- **A response once an eighth of a connection's operations have finished.** It needs no measurement, but a few slow or remote operations would delay all others. It was not built.
- **Writing the frames of a round on parallel goroutines:** 4.52M requests/s against 4.58M. Twice the interval between rounds then gave 4.75M, which
  [pacing.md](pacing.md) took up.
- **Gets sent directly to replicas.** By calculation they save about as much in bytes as four times the client packets cost. It was not built.

## The full peak

Six regions have 72 servers and 792 regional links, and the slowest of each decides.

| Run | Requests/s | Errors, by the region of the generator, % |
| --- | --- | --- |
| a598ac1, directly after the load | 22.7M | 0.019, 0.004, 0.056, 1.7, 3.6, 1.3 |
| With the three changes below, after a restart | 22.6M | 0.004, 2.4, 1.9, 0.004, 0.006, 5.6 |

The first run showed three causes, and each got a change:

- **A server with a slow processor refused a quarter of its attempts while its neighbours had idle cores.** The Go client now repeats such an
  operation on its standby connection. A run with only this change was abandoned in its warm-up, because one generator had lost a quarter of its CPU to its host.
  That generator and one other were replaced.
- **Single links carried only about 5 MB/s,** which is their share of the traffic. Their tunnels had receive windows of 13-21 KB. Forwarded gets now avoid a link whose round
  trip shows a queue. In the simulation, that lowers their p99 over such a link from 123 to 3 ms.
- **A request from another region was refused by the same link on each retry.** It now returns as unavailable, so its origin tries another node.

The second run was no better overall: its errors were in other regions. The gains of the first and the third change are therefore unproven.

## What remains

- **The margin is 7%.** The closed loop reaches 24.7M requests/s without large scans. A server is then about 85% busy, 1.3 cores of that in its tunnels.
  In a profile at the peak, pollers take 25-32% of the server's time, Raft loops 14%, received frames 10-14%, sent frames 8%, and merges up to 19% after a load.
- **Three faults of these runs were later reproduced in the simulation, and fixed there.** The full peak has not been repeated since.
  - [A link that fell behind did not recover](append-credit.md). In each of the three bad regions, the control lane of one link stayed full for minutes, with outages of up to 163 s.
  - [A weak server kept a full share of leaders](slow-nodes.md#weak-nodes), since it was not eight times slower than its region.
  - [A partitioned region failed over 1% of its local requests](partitioned-regions.md) in many seconds.
- **No test on one machine shows the failures.** At c5dc526, 12 equal simulated nodes with 48 cells and 87% reads ran for 8 s at 75% and at 92% of their closed-loop rate.
  Two seeds had no failed request and no change of leader. A load above the capacity is refused by design, so it would not show this bug.
