# Forwarding in large regions

## Problem

In a region of N nodes, a gateway forwards to N - 1 peers, and a node's Raft groups have up to eight. Each poller round, each reply
flush and each Raft flush wrote one frame per peer. With 24 four-core machines, a node handled about 95,000 TCP segments/s each way
for 23,000 requests/s. The server used 31% of the machine, and the network stack and its tunnels 39%.

## Choice

`internal/transport/pacer.go` defers the frames of a lane while more than two regional peers are busy, and writes them in rounds. The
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

[performance.md](../docs/performance.md#many-machines) has the runs of 0611782. With 12 servers the median rose by 23%, and the one complete
run with 24 is 22% above the earlier median; the machines were different ones. A separate program measured a 256-byte round trip between neighbouring machines.
Its p99 was 4.2 ms while they were idle and 28 ms at saturation, as the median over 24 machines, so one hop alone then exceeds the 20 ms target.

At saturation a server sends about 110,000 TCP segments/s for 115,000 requests/s, and its own process has 35% of the machine. In a local profile
of 12 nodes, system calls took 38% and the scheduler 10%. The next steps are therefore fewer packets: one connection per peer for both
directions, and one frame for both lanes. Neither was built.
