# Event loops in a region of twelve machines

## Problem

The event loops and their windows were designed on three nodes of one machine. They replaced timers that had been tuned for [large regions](congested-networks.md), where packets are costly.

Unless stated otherwise, runs used 12 servers and 6 generators, all eight-core virtual machines, with TLS, 12M keys, 400 cells, 6,667 clients and `control-plane.json` without its two large scans.
Each measured 5 or 6 s after 3 s of warm-up. The machines tunnel their traffic on their own cores, and their speed differs by up to a factor of 2. Each table is from one set of
machines, and identical runs differ by about 10%. No answer was wrong. *Old* is 16e7f56.

## Faults that the machines exposed

| Symptom | Cause | Gain of the fix |
| --- | --- | --- |
| A server sent up to 24,000 packets/s at 20,000 requests/s in the region. Its sockets showed thousands of segments of 38 bytes. | Two nodes exchanged empty frames forever after probing a connection (62fe3b6). | 12,000 packets/s, on other machines |
| With 700,000 requests in flight, the old path served 5.65M/s and the new one 4.35M. Receive queues of peers held up to 600 KB. | A turn read 96 KiB from a peer, as from a client, so new requests displaced admitted work (ed7d326). | From 4.48M to 5.61M/s |
| The median write was 35 ms above the median read, against 10 ms before. | Replication waited for a turn of a busy client loop at both ends. Three loops now own the shared connections (ec33f9e). | From 5.61M to 5.73M/s; at 3.83M/s, a write p50 / p99 of 72 / 158 ms instead of 81 / 194 |
| Links reached their limit of 500 ms. | Pings have their own connection, so gets no longer saw the backlog of a link. They now use its credits (8761f82). | In the simulation, a p99 of 159 ms instead of 770. None on the machines: 5.26-5.72M/s against 5.27-5.94M. |

## Old against new

Old and 5045187 ran alternately, on machines with a median idle round trip of 2.1 ms and an fsync of 1.0 ms. Latencies are in ms.

| Load | Figure | Old | New |
| --- | --- | --- | --- |
| 20,000/s | Read p50 | 14.6, 14.3, 12.9 | 8.3, 10.7, 8.2 |
| | Write p50 | 16.2, 15.9, 14.4 | 12.9, 15.5, 12.2 |
| | Write p99 | 32, 29, 29 | 31, 40, 34 |
| 1.5M/s | Read p50 | 38, 34 | 33, 30 |
| | Write p50 | 43, 39 | 47, 42 |
| 3.83M/s | Read p50 | 79, 63, 57 | 50, 46, 46 |
| | Write p50 | 81, 68, 63 | 64, 61, 62 |
| | Write p99 | 724, 246, 176 | 253, 242, 204 |
| 700,000 in flight | Million requests/s | 5.82, 6.22, 5.67 | 5.12, 5.63, 5.09 |
| The same, on other machines (8761f82) | | 5.73, 6.16, 6.07 | 5.64, 5.72, 5.26 |
| The same, on a third set (70457eb) | | 6.14, 6.29 | 6.11, 5.56 |

The old generator was itself late at 3.83M/s, with a send delay p99 of 70-600 ms, which its latencies include.

**The saturated rate is about 8% below the old one,** by the medians of all eight runs. We infer that the four client loops of the slowest server limit it: that machine keeps about one core idle,
and the others up to three. A server also sends 13,000 packets/s instead of 8,500.

At 20,000/s, the medians are about 2.0 times the two idle round trips of a read, and 1.8 times the three round trips and the fsync of a write. A server then sends 13,000 packets/s, twice as many as before.
Windows form batches only once round trips have grown, so the tunnels are busy at any load.

## The full job of one region

Each version ran once on the same 12 servers and 12 generators, with 150M keys, all scans, 60 s of warm-up and `--rate 3833333 --clients 6667 --undivided-scans`.
The new one ran first. **It has the worse tail and the lower capacity.**

| Figure | Old, 150 s | cf0950d, 300 s |
| --- | --- | --- |
| Loading the keys, s | 99 | 55 |
| Write p50 / p99, ms | 60 / 137 | 69 / 275 |
| Read p50 / p99, ms | 53 / 133 | 48 / 225 |
| Errors | None | 0.0035% |
| Longest write outage, ms | 690 | 2,559 |
| Changes of leader | None | About 88 |
| Cut lag p99, ms | 130 | 86 |
| One reader scans 37.5M policies, s | 85 | 88 |
| Peak memory, GiB; final disk use, GiB | 14.3; 11.4 | 14.4; 12.0 |
| Afterwards, 20 s with 700,000 in flight: million requests/s | 6.29 | 5.21 |

Three servers gave up a share of their leaderships and later regained it, one of them twice, and most changes of leader fall into those periods. Nearly all errors were timeouts as `UNAVAILABLE`, and most
of their samples name a cell without a reachable leader.

## Reads on a follower without entries

The logs show that one server led the cells in those samples. That suggested followers whose appends it [withheld](append-credit.md), and the simulation then
reproduced two faults. Local reads above the budget for late reads stayed on such a follower. And a gateway that avoided the leader sent every retry to that same follower.
Since 2c8d49c, a follower that is far behind fails its reads at once, and a third attempt accepts the leader.

| `TestGetsLeaveFollowerWithWithheldEntries` | Before | After |
| --- | --- | --- |
| Local gets: p50 / p99, ms | 1,219 / 1,336 | 2 / 224 |
| Forwarded gets that failed, of 908 | 15 | 0 |

Two variants failed. Asking the leader in the second attempt raised the p99 of `TestGetsOfSlowLeaderMoveAtMostOnce` from 213 to 313 ms. Refusing only new reads left those
that were already waiting to their timeout, at a p99 of 1,116 ms.

One full run of 2c8d49c, on other machines and with ten generators, then had no error, a longest write outage of 859 ms and a write p99 of 183 ms. The machines
differ, so that does not isolate the gain of the fix. Leaders still changed 107 times in the 5 minutes. Whether those transfers help on real machines is unmeasured.

## What did not help

| Variant | Result |
| --- | --- |
| S2 for responses to clients | 18-30% fewer bytes, and no higher rate: 3.74M against 3.72M/s, and 3.94M against 4.33M. The guess that bytes limit the tunnels was wrong. This preceded ed7d326, and was only a temporary patch. |
| A peer window of 1 frame instead of 3 | A third fewer packets at 20,000/s, but 1.3 ms more on the median read. At 1.5M/s the median write fell from 49 to 43 ms. |
| Six client loops instead of four | 5.73M and 6.00M/s against 6.11M and 5.56M. At 3.83M/s the median write rose from 54 to 70 ms. |
| Ten times the delay limit of the append credit | 5.45M against 5.61M/s, and 5.82M against 5.73M |

## Worth measuring again

Each of these is within the noise of its few runs, and was not measured on three nodes, so the defaults are unchanged.

| Variant of 70457eb | Million requests/s | Write p99 at 3.83M/s, ms |
| --- | --- | --- |
| The defaults | 6.11, 5.56 | 161 |
| Three consensus loops instead of two | 6.05, 6.58 | Not measured |
| A peer window of 2 frames held for up to 40 ms, a response window of 1, and 256 KiB instead of 64 before either is bypassed | 6.20, 6.16 | 132 |

## How a node divides its file descriptors

A node divides its limit of open files (`ulimit -Hn`), so that connections cannot take the descriptors that its storage and its peers need.
`prlimit --pid PID --nofile=N:N` raises the limit of a running node.

| Use | Descriptors | With a limit of 1,024, four cores and three nodes |
| --- | --- | --- |
| Storage | 192, and 40 for each core; at most half of the limit | 352 |
| Handshakes on the peer port | A sixteenth, at most 8,192 | 64 |
| The HTTP port | A thirty-second, at most 1,024 | 32 |
| Peers | 12 for each node of the cluster, and for three more; at most seven eighths of the remainder | 72 |
| Clients | The rest | 504 |

When a port is at its limit, a new connection replaces the oldest one that has not completed its handshake, or on the HTTP port the oldest idle one.
Without TLS, a client's first byte counts as its handshake. If there is no such connection, the node closes the new one. The Go client and the commands
then try their other endpoints, and are refused (exit code 5) if none accepts them. Established clients keep their connections.
With TLS, the node also closes a new connection whose principal already has seven eighths of those that the others leave.
