# A frame budget for each loop

## Problem

A loop that batches by backlog spends all its spare time on more and smaller frames. With one client per connection, `sendto` took 29% of a node's CPU,
`recvfrom` 4% and `epoll_wait` 2.5%. A read or write costs about 10 µs, so a turn over 200 connections takes milliseconds, and a request waits for several turns.
In a region of twelve nodes the peers have the same effect.

## Design

Each loop times its small reads and writes, and derives [an interval](../docs/event-loops.md#frame-budget) for clients and one for peers.

- **The client waits, not the node.** With a window of one request, spacing the responses by T makes a read wait T/2 in the client and T in the node. If the client
  spaces its requests, it waits only T/2. That is calculated; only the second design was built. An older client ignores the interval.
- **A sequential caller is exempt.** It has nothing to batch.
- **The windows stay.** They respond to a congested network, which the time of a loop does not show, and older peers need their receipts. Removing them was not measured.
- **No batched submission.** The system call dispatcher itself has 0.5% of the profile, and TCP 28%, of which 16 points are the receiver's work on loopback.
  `io_uring` would save little but the former, and was not built.

## Measurements

Commit 9776e106 has the switches, which a node reads from the file `$CUTLINE_EXPERIMENT`; 730c9108 removes them. `busy`, `cs` and `ps` are the busy, client and peer
shares in percent. `cost` adds that many µs to each read and write.

The machine was shared, and separate runs differed by more than any variant. Variants therefore alternated every 500 ms within one run of `control-plane.json` without scans.
Each figure is the median over a variant's four to eight periods, of the p50 / p99 of reads and writes together, in ms. The first third of each period is left out.
Only in the first table was the generator's own p99 delay below 3 ms. Elsewhere it was 7-250 ms, so those p99 values say little.

| Twelve one-core nodes, 480,000 requests/s, `cost=15` | Latency |
| --- | --- |
| No budget | 9.7 / 26 |
| Peers 33% | 8.2 / 23 |
| Peers 50% | 8.4 / 22 |
| Peers 33%, clients 20% | 7.2 / 21 |
| Peers 50%, clients 20% | 9.2 / 30 |
| Peers 20%, clients 33% | 8.4 / 21 |

On a second machine, single runs with 33% for both lowered the write p50 / p99 from 31 / 52 to 21 / 49, and without the added cost from 16.5 / 54 to 11 / 27.

| Three nodes of four cores, two client loops | 1,380,000/s | 690,000/s, one client per connection |
| --- | --- | --- |
| No budget | 5.2 / 22 | 11.8 / 49 |
| Clients 20% | 4.6 / 33 | |
| Clients 33% | 5.5 / 28 | 11.3 / 41 |
| Clients 50% | | 11.8 / 47 |
| Peers 10%; clients 20% (left) or 33% | 6.1 / 61 | 10.8 / 37 |
| Results also wait for writes; clients 20% (left) or 50% | 6.3 / 32 | 12.3 / 57 |
| Results never wait; clients 50% | | 10.2 / 45 |

| Three client loops, TLS, 920,000/s | No budget | 33% for both |
| --- | --- | --- |
| `cost=15` | 10.0 / 123 | 9.7 / 100 |
| One client per connection; overloaded, with 1,128 failed requests in the run | 68 / 573 | 56 / 451 |

One pair of single runs was worse: with two client loops, `cost=15` and 920,000/s, shares of 33% and 15% raised the write latency from 7.2 / 14 to 7.6 / 33, for 31% fewer TCP segments.

## Result

The budget lowers the median of a large region by 15-30%. **On three nodes its effect is within the noise,** and holding results has no measured gain.
We had expected it to halve the latency with one client per connection. But 267 connections per loop need about 5 ms for one request and one response each,
so no interval can both free the loop and stay well below 10 ms. [A third client loop](equal-loops.md) did more.

## Wake-ups of the peer loops

On twelve eight-core servers, 7% of the CPU went to waking the loops that own the shared connections, mostly for single messages. A loop now signals them
at the end of its turn. A unit test counts the frames; the gain in time is not measured.
