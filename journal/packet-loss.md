# Packet loss

With 5% loss on the links of one node in three, the p99 rose from 21 to 228 ms for reads, and from 33 to 234 ms for writes. The round trip was 2 ms, so the time was Linux's minimum retransmission timeout of 200 ms.
Every peer and client socket now sets `TCP_RTO_MIN_US` to 20 ms, and `TCP_THIN_LINEAR_TIMEOUTS`. Together with penalties and hedges, that keeps the p99 within three times the normal one, except for writes beside one link that loses 30%.

## Where the 200 ms arise

These rules are from `tcp_schedule_loss_probe`, `tcp_rtt_estimator`, `tcp_delack_max` and `do_tcp_setsockopt` of Linux, and from the commits that added the options.

| Case | The sender retransmits after |
| --- | --- |
| A later packet arrives | About one round trip, by RACK. This needs no timeout, so 1% loss under load hardly moves the p99. |
| The last of several packets is lost | Two round trips and 2 ms, by the tail loss probe |
| The only packet in flight is lost | The probe adds the minimum timeout instead of 2 ms, to allow for a delayed acknowledgement. Requests and pings are often alone. |
| The probe or a retransmission is lost, and nothing follows | The timeout: the smoothed round trip plus the larger of the minimum and four deviations. It then doubles. |

The minimum is thus a margin above the round trip, not a floor, and one value suits all distances. It also bounds the socket's own delayed acknowledgements, at one tick less.

## Options

| Option | Result |
| --- | --- |
| `TCP_RTO_MIN_US` (Linux 6.15) | Chosen. It needs no privilege, and accepts two ticks to 200 ms, so 20 ms is the least that works with `CONFIG_HZ=100`. The handshake seeds the deviation with the minimum, and that decays by only a quarter in each round trip, so the dialer and the listener set it first. The listener is no longer a Multipath TCP socket, which is Go's default, because that accepts only some TCP options. The test machine has Multipath TCP disabled, so that case was not run. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Chosen. With under four packets in flight, six timeouts do not double. In one run each at 30% loss and 8 ms, it lowered the read p99 from 667 to 388 ms. At 5% it changed nothing. |
| `TCP_DELACK_MAX_US` | Not needed, because the minimum timeout implies it. |
| `TCP_RTO_MAX_MS` | Useless here: its least value is 1 s. It also shortens the time after which TCP gives up. |
| `rto_min` of a route, `net.ipv4.tcp_rto_min_us` | They need root. The route is the remedy for older kernels. On loopback it lowered the timeout of a default socket from 204 to 24 ms. |
| An empty frame after each unanswered one, so that no packet is alone | Not built. It would work on any kernel, but needs a timer for each connection, and does not cover a lost retransmission. |
| QUIC, or a protocol on UDP | Not built. It would replace the transport, and move the work for each packet into the process. |

macOS keeps its own timeout. FreeBSD's is a setting of the system, with a default margin of 200 ms. A lost SYN still costs 1 s everywhere, but connections are long-lived.

## Choosing the minimum

All runs use `make bench-region` with `-nodes 3 -warmup 2s -fault-lead 2s -duration 6s -keys-per-core 10000`, on Linux 7.3 with BBR and `CONFIG_HZ=250`. All processes shared four CPUs of a busy machine, so tails
vary by a factor of two between runs. Pairs are the read and write p99 in ms. This table has 2,000 requests/s, where the most packets are alone, and one run for each figure unless it says otherwise.

| Minimum | Packets for each request without a fault, at round trips of 2, 12 and 80 ms | `node-loss=5` at 2 ms | At 12 ms |
| --- | --- | --- | --- |
| 200 ms | 7.1 (median of 3), 4.4, 3.0 | 167 / 203 (median of 3) | 161 / 163 |
| 20 ms | 7.1 (median of 3), 4.4, 3.2 | 29 / 38 (median of 3) | 107 / 114 |
| 12 ms | 7.2 (median of 3), 4.6, not run | 29 / 36 (median of 3) | 106 / 107 |
| 8 ms | 7.5, 5.1, 3.7 | 26 / 29 | 109 / 111 |

The first guess was that the lowest value would be best, and that spurious retransmissions would limit it. A value below 20 ms gains almost nothing, and 8 ms costs 6 to 23% more packets.
The likely cause is earlier acknowledgements, which no longer travel with the next message. At 20 ms that shows only where every link has 80 ms, with about 7% at this low rate.

At 20,000 requests/s without a fault, a node sent 9 to 27 loss probes among about 40,000 packets, against 4 to 10 before, and had no timeout in any of eight runs. The first timer after a delay is always a probe, which does not shrink the window.
A stopped process causes no retransmission, because its kernel acknowledges. Stalls of a whole virtual machine were not measured.

The other end may keep its default, as a node of 0.5 or a gRPC client does. This exchange of single bytes on loopback shows the worst case, a gap between the two delays of acknowledgements.

| Gap between requests | Packets for each request: neither end sets the minimum | Only the server | Both |
| --- | --- | --- | --- |
| 5 ms | 2.05 | 2.05 | 2.05 |
| 30 ms | 2.05 | 2.65, with 0.3 retransmissions | 3.03 |
| 100 and 300 ms | 3.03 | 3.03 | 3.03 |

## Result of the socket options alone

Three alternating rounds at 20,000 requests/s and a round trip of 2 ms, on c0fa896b and with the options. Each pair is the median, and the brackets hold the worst round.

| Scenario | Before | After | Packets for each request | Errors |
| --- | --- | --- | --- | --- |
| `none` | 21 / 33 (23 / 33) | 27 / 36 (32 / 43) | 1.5, 1.4 | 0, 0 |
| `node-loss=1` | 32 / 40 (37 / 42) | 30 / 39 (37 / 45) | 1.4, 1.4 | 0, 0 |
| `node-loss=5` | 228 / 234 (230 / 307) | 49 / 62 (51 / 63) | 1.2, 1.2 | 0, 0 |
| `node-loss=30` | 1,105 / 1,607 (1,542 / 2,118) | 375 / 372 (634 / 861) | 0.79, 0.88 | 4, 0 |
| `link-loss=5` | 36 / 162 (36 / 165) | 44 / 57 (45 / 64) | 1.3, 1.1 | 0, 0 |
| `link-loss=30` | 37 / 252 (47 / 319) | 41 / 150 (71 / 230) | 1.2, 1.2 | 0, 0 |

At 1%, the read p99.9 fell from 120 to 41 ms. `none` was slower with the options in all three rounds, so four more rounds ran in the opposite order: 35 / 46 with them, and 33 / 47 without.

At 30%, half of all round trips lose a packet, and TCP delivers in order, so no timeout can meet the target. The work must leave the lossy node or link.

## With penalties, scores and hedges

Three rounds of b49b350e with the same flags had no error.

| Scenario | Median | Worst round | Times the median of `none` |
| --- | --- | --- | --- |
| `none` | 26 / 33 | 27 / 35 | |
| `node-loss=5` | 37 / 49 | 38 / 50 | 1.4 / 1.5 |
| `node-loss=30` | 24 / 37 | 24 / 39 | 0.9 / 1.1 |
| `link-loss=30` | 23 / 143 | 25 / 172 | 0.9 / **4.3** |

A node that loses 30% is demoted, so it then costs less than one that loses 5%. With penalties but no hedges, the write p99 of `node-loss=30` was still 443 ms, because recovery took 3 to 4 s.
In that build, the minimum of 200 ms with linear timeouts, which is what a kernel before 6.15 gets, had 221 / 236 at `node-loss=5`, against 46 / 52.

A lossy link earns neither node a penalty, and at most a few leaders moved. The likely cause of the slow writes is that they are still forwarded over that link; this was not traced.

## Naming the cause

A connection that writes reads `TCP_INFO` twice a second, which is 0.01% of a saturated node's CPU time. Its lost packets are its retransmissions, less those that the receiver has reported as duplicates,
so neither a spurious probe nor a lost acknowledgement counts. The sums for each peer decay with a half-life of 3 s.

A link in the region is lossy from five lost packets and 0.5%. A node is lossy if at least two, and most, of the links that it uses are. This affects only the status and the alert.
About 7 s after the start of a fault, the status showed 0.7% for 1%, 3.5% for 5%, and 12% for 30%. The packets from before the fault still count then, and at 30% the traffic had fallen.
Links between regions are left out, because bulk transfers may lose packets there in normal operation. Loss between a client and a node is not reported.
