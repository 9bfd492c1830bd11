# Forwarding in large regions

[one-call-path.md](one-call-path.md) and [large-regions.md](large-regions.md) describe what has since replaced the pacing and the separate gets of this design. [direct-routes.md](direct-routes.md) avoids the hop for fast clients.

## Problem

In a region of N nodes, a gateway forwards to N - 1 peers, and a node's Raft groups have up to eight. Each poller round, each reply
flush and each Raft flush wrote one frame per peer. With 24 four-core machines, a node handled about 95,000 TCP segments/s each way
for 23,000 requests/s. The server used 31% of the machine, and the network stack and its tunnels 39%.

## Choice

`internal/network/transport/pacer.go` defers the frames of a lane while more than two regional peers are busy, and writes them in rounds. The
interval is 250 µs per peer of the last round, and at most 6 ms. A lane thus writes about 4,000 frames/s in a region of up to 25 nodes.

- **It is in the transport, not in the gateway.** One mechanism merges requests with replies, and the messages of all Raft loops. The peer
  protocol and the deterministic code are unchanged. The simulation does not run it; there it would be one more message delay.
- **Regions of three, other regions and the bulk lane are never paced.** Neither is a frame of 256 KiB.
- **Pacing starts** once it would have saved eight frames in 4 ms, and **ends** with a round of at most two frames. A sequential client
  can start it but gains nothing, so pacing that ends in its first round is not tried again for 50 ms.

## Measurements

One region of four-core virtual machines in three zones, with one eight-core generator per three servers. `control-plane.json` with
500,000 keys and 16 cells per server, 2-minute retention, 15 s of warm-up and 30 s measured. The machines had 5-13% steal, their traffic
passes through tunnels on their own cores, and their processors differ by up to a factor of 2. Each cell lists its runs; unpaced is
the commit before pacing, and has one run. No run had a wrong answer.

Saturated, with `--in-flight` 8,000 per server, in thousands of requests/s:

| Servers | Unpaced | Paced | Gain of the median | Writes/s per core, paced |
| --- | --- | --- | --- | --- |
| 6 | 813 | 868, 904, 881 | 8% | 4,740 |
| 12 | 1,117 | 1,206, 1,288, 1,368 | 15% | 3,470 |
| 24 | 1,243 | 2,348, 2,258, 2,054 | 82% | 3,020 |

Scaling efficiency from 6 to 24 servers rises from 38% to 64%. At 50,000 requests/s per server, the p50 / p99 of writes, in ms:

| Servers | Unpaced | Paced |
| --- | --- | --- |
| 6 | 36 / 86 | 30 / 80, 32 / 78 |
| 12 | 62 / 180 | 47 / 266, 40 / 321 |
| 24 | 135 / 665 | 52 / 125, 52 / 177 |

With 12 servers the generators had 13-21% steal. In the paced runs the p99 of their send delay was 149 and 191 ms, against 46 ms unpaced, so
that row's p99 says little about the servers.

## What failed, and limits

- **The goal of 5,000 writes/s per core at a p99 of 20 ms, with 85% efficiency, is missed.** No measured rate had that p99. At 500
  requests/s per server, the write p99 was 43, 57 and 141 ms for 6, 12 and 24 servers. Round trips between loaded nodes took 2-20 ms.
- At saturation a machine is about 80% busy: 37-43% in the server, 6-10% steal, and the rest in the network stack and tunnels.
- **Longer intervals** trade latency for throughput. With 24 servers in 6 s runs, 8 and 12 ms for the two lanes gave 3.1M requests/s,
  against 2.8M for 2 and 4 ms. At 400,000 requests/s, 6 and 12 ms raised the read p50 from about 24 to 30 ms, against 4 and 6 ms.
- **Pacing can cost latency at a moderate load.** With 12 servers at 2,000 requests/s each, the read p50 rose by 1-3 ms; at 10,000 it fell
  by 4-5 ms. It was not measured on a network with cheap messages.
- **Not built:** sending forwarded reads to one fixed replica of each node set. Writes alone keep all links busy, so it would save few
  frames. One connection per peer for both directions could save most of the bare acknowledgements.

## After the new read path

At 0611782, 12 and 24 servers reached 4,238 and 3,696 writes/s per core. With 12 servers the median rose by 23%, and the one complete
run with 24 is 22% above the earlier median; the machines were different ones. A separate program measured a 256-byte round trip between neighbouring machines.
Its p99 was 4.2 ms while they were idle and 28 ms at saturation, as the median over 24 machines, so one hop alone then exceeds the 20 ms target.

At saturation a server sends about 110,000 TCP segments/s for 115,000 requests/s, and its own process has 35% of the machine. In a local profile
of 12 nodes, system calls took 38% and the scheduler 10%. The next steps are therefore fewer packets: one connection per peer for both
directions, and one frame for both lanes. Neither was built.

## Packets and their cost

**The 110,000 segments were mostly not ours.** The machine's counter includes the tunnel, which cuts the same bytes into segments of 1,348 bytes. Per-socket
counters on a saturated server of 12, and a temporary counter for each kind of message, gave:

| Traffic that a server sends | Packets/s | MB/s |
| --- | --- | --- |
| Responses to clients | 8,600, and 900 bare acknowledgements | 34 |
| Frames to peers, on two lanes | 6,300, and 4,000 bare acknowledgements | 50 |
| In them: forwarded results; forwarded requests | 6,700; 8,300 messages | 27; 8 |
| Raft; read probes and their replies | 4,600; 16,300 messages | 9.5; 1.3 |
| Pings, pongs and reports | 600 messages | Under 0.1 |
| The tunnel's own connections | 91,000 | 138 |

The tunnel and its relay took 34-39% of a machine both at 10,000 and at 170,000 requests/s per server: they are busy at any load, and the number of packets shows as
queueing delay. So liveness traffic was not worth changing. The "nearly idle" servers of earlier runs were answering the workload's scans.

### Each change

Commits on the same 24 machines, with `--in-flight` 16,000 per server; one run each:

| Version | Writes/s per core | Packets/s to peers |
| --- | --- | --- |
| Before | 4,121 | 8,700 |
| One connection for two lanes, delayed acknowledgements (ae0333d) and the adaptive send interval (7bdba9c) | 4,592 | 4,600 |
| Gets without calls (19a85a1, with unrelated changes) | 5,121 | 4,700 |

A temporary build switched the first three separately on 12 servers, with 8,000 in flight per server; one run each. The delayed acknowledgements gave 9%, the
shared connection another 7%, and intervals of 3 ms in client and poller another 3%. At 50,000 requests/s per server, the median write took 53 ms, 43 with the first two, and 32
with client and responses at 4 ms.

- **One connection.** Client messages fill a frame only up to 256 KiB, and the kernel holds no more than that unsent, so pings and Raft messages pass a backlog.
  The choice is made once for each peer, because forwarded writes are accepted only in order. Regions of three are unchanged.
- **Delayed acknowledgements.** The receiver acknowledges every fourth frame. Leaving it to the kernel's timer would stall a sender whose window is a few
  packets. One connection for both directions would save the remaining 1,400 packets/s, but needs a new handshake and certificate renewal; it was not built.
- **The send interval** of the client is a third of the delay that all its operations share, from 1 to 4 ms. Distance alone does not raise it. It reaches only about
  2 ms at 50,000 requests/s per server, because the fastest operations avoid most of the queues.
- **Gets without calls.** In a profile of 24 servers, forwarding and its replies took 25% of the process, and finding the route three times 4%. A get now
  occupies one reused slot on its poller, names its cell, and is answered on an executor of its own instead of a Raft loop. Its result is valid whichever copy of the request
  produced it, so it needs no order.
- **Requests to other regions** are paced at 1 ms per peer (035d587). In six regions, a server then sent 4,200 packets/s with data instead of 5,400, though at an 18% lower rate. Its gain was not measured alone.

### What did not help

All are single runs on 12 or 24 servers, whose noise is about 5%.

| Variant | Result |
| --- | --- |
| Reno instead of the machines' BBR | The same median, and no better p99 |
| No pacing between peers, at 10,000 requests/s per server | Median write 33 ms instead of 24 |
| Half or twice the interval between rounds | No lower latency, and no higher rate |
| Longer intervals in pollers, loops and responses | 0-7% at saturation, and nothing in an open loop |
| Four-core instead of eight-core generators | Worse: each machine pays about 1.4 cores for its tunnel |

Not built: clients that route to a replica, which would multiply their packets by the number of node sets; and a read round that the gateway runs in parallel
with the forwarded get. That would save one of a read's three round trips, but none of a write's.

### The floor, and what is left

`tests/networkfloor` uses 10-20% of a machine, and still has a write p99 of 120 ms at the job's rate on 24 servers. Of the intervals of 1 and 2 ms on 12 servers,
neither gave a p99 below 34 ms at 10,000 requests/s per server. The latency target therefore cannot be met on these machines.

The rate is not at a floor. The profile before the last change was flat: 16% in system calls, 9% in allocation and collection, and 7% each in reads and in apply. In an open loop the
slowest machine sets the limit, at about 70% of the saturated rate. [Overloading it](bugs/follower-dropped-log-of-lagging-peer.md) exposed a fault.

A load of 150M keys made the balancer start 1,200 moves in four minutes, 460 of them with a copy, because the load writes one part of the keys after another. Under steady traffic, moves fell to 6 a minute.
