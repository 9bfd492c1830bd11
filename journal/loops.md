# Event loops and peer connections

## Problem

A peer message passed a sender goroutine or a pacer, a receiver goroutine, a fresh allocation and the queue of its Raft loop. Each hand-off was a wake-up, and
[scheduling.md](scheduling.md) had found 14,000 of them per second on each node, waiting 2.2 s/s in total. The simulation ran a model of the transport, not its code.

Each loop now owns its sockets ([the manual](../docs/event-loops.md)). That left four decisions: how a loop sleeps, which roles it has, whether it is pinned, and what
replaces the timers that batched frames.

Unless stated, figures are for `control-plane.json` with 3M keys and 96 cells, on three nodes of four cores on one 32-core machine. Variants alternated, with a new cluster
and 3 or 4 s of measurement each, which is too short to include garbage collections or merges. Commit 690586e has the variants behind `CUTLINE_LOOPS`, and `scripts/loop_variants.sh`;
cba30d8 removes them.

## How a loop sleeps

A goroutine can block its thread in `epoll_wait`, or park in the runtime's poller on the epoll descriptor. Blocking wakes exactly one thread. But the runtime takes the processor from a goroutine
that has not been rescheduled for 10 ms, and each time its monitor thread then polls at 20 µs for milliseconds. A voluntary yield every 7 ms prevents that.

These are single runs of `go run ./tests/cutscale -warmup 1s -duration 3s -cells 2400` on a shared machine, so the switch counts are more reliable than the CPU times.

| Root leader | CPU, % of a core | Context switches/s |
| --- | --- | --- |
| Goroutine transport, reading other regions once per cut | 33 | 3,374 |
| Loops that block when busy | 38 | 5,763 |
| Loops that always park | 30 | 2,756 |
| **Loops that block when busy, and yield** | 28 | 2,794 |

Reading other regions only once per cut ([wake-ups.md](wake-ups.md)) was therefore not rebuilt. Parking alone would be simpler, but a pinned loop is locked to its thread, and each wake-up
from parking then passes through a second thread. A loop blocks from 1,000 turns/s, and parks below.

With 96 cells, in two runs each on a shared machine:

| Per node | 16e7f56 | 0e3582d, with all other changes of the data path |
| --- | --- | --- |
| Idle: ms of CPU per second; switches/s | 53, 48; 468, 457 | 46, 44; 400, 418 |
| 2,000 requests/s | 611, 566; 9,393, 9,357 | 375, 357; 4,476, 4,541 |

## Roles and pinning

Write p99 in ms, three runs each. The pinned runs happened to meet less steal (2-8 s against 11-16 s for each group of three variants), which flatters them.

| Loops | 920,000/s | Pinned | 1,840,000/s | Pinned |
| --- | --- | --- | --- | --- |
| **1 consensus, 2 client** | 20.8, 13.9, 18.7 | **11.8, 13.8, 12.6** | 103, 46, 59 | 68, 70, 67 |
| 3 with both roles | 16.1, 17.4, 20.9 | 16.0, 16.0, 15.7 | 54, 67, 78 | 56, 68, 54 |
| 4 with both roles | 27.9, 21.7, 25.2 | 17.8, 16.1, 17.6 | 63, 76, 64 | 59, 56, 45 |

With both roles, each step of a write waits for a turn that also serves clients. That balances the load better at saturation, where no shape is near 10 ms. Separate roles win where the
target is within reach.

The same switches on 6f7b219, with automatic pinning, gave these results at 920,000/s. The host was busy, with 3-27 s of steal per group.

| Loops | Write p99, ms | Read p99, ms | CPU seconds |
| --- | --- | --- | --- |
| **1 consensus, 2 client, pinned** | 14.9, 17.9, 13.0 | 10.8, 11.5, 8.6 | 48, 45, 46 |
| The same, not pinned | 17.7, 20.6, 17.2 | 11.9, 14.1, 11.5 | 46, 44, 45 |
| 2 consensus, 2 client, pinned | 15.0, 18.3, 18.3 | 11.6, 14.0, 13.0 | 51, 50, 49 |

A second consensus loop takes the core of background work, adds half as many context switches again, and gains nothing on this workload.

A scheduler trace of unpinned loops explains the gain of pinning: of 620 ms in waits above 0.5 ms, 527 were behind the node's own threads of normal priority. Pinning is automatic, since
an operator cannot always know what else runs on a machine. Its costs:

- The yield of a locked thread takes 100-150 µs on average instead of 30-55, with a p99 of 0.6-1.5 ms. That is 2% of the loop.
- The first detection of other processes subtracted idle and interrupt time, and read -0.6 cores on an exclusive machine, because this kernel also charges packet handling to the process.
  User time alone reads between -0.2 and 0.1, and about 0.9 beside one busy process.

## What remains

These are profiles and traces of one node on a shared machine, at 750,000-920,000 requests/s. Its generator could not offer 1,840,000.

| Cause | Share of a loop's time |
| --- | --- |
| Running | 88-90% of a client loop, and 78% of the consensus loop |
| Of that, sends and receives | 35 points of a client loop: 20 for responses, and 10 for frames to peers |
| Waiting in the kernel's run queue | 6-12%. Background threads take 8% of a client loop's CPU. |
| Waiting for a Go processor, mostly after a yield | 1.4-2.8%. It is 1.5-2.1% with 11 processors instead of 7, so their number stays. |
| Waiting for locks | Below 0.4% in four traces, and up to 1.7% in one |

A request thus waits mostly for the turns of busy loops, and no longer for the scheduler. Loops that batch by backlog are busy at any substantial load, so only cheaper turns shorten that wait.

## The window

`go test -bench Window ./internal/tools/simulation/environment` sends Poisson traffic both ways over a round trip of 1.6 ms, in virtual time. Each cell has the frames per round trip,
bare receipts included, and the mean wait of a message in µs.

| Window | 450 messages/s | 3,000 | 30,000 |
| --- | --- | --- | --- |
| 1 | 1.1; 523 | 1.2; 858 | 0.9; 988 |
| 2 | 1.0; 222 | 3.1; 499 | 2.4; 903 |
| **3** | 0.9; 126 | 4.0; 377 | 3.4; 806 |
| 4 | 0.8; 74 | 4.5; 291 | 4.5; 735 |
| None | 0.7; 45 | 4.5; 75 | 30; 205 |

A small window costs both packets and time at light load, because more frames need a receipt of their own. At high load the frames of a window leave together, so a larger one saves little
time. On twelve eight-core machines, windows of 1, 2, 3 and 7 all saturated at 4.0-4.3M requests/s, limited by [the reads of peer sockets](large-regions.md), and a window of 1 added 1.3 ms when idle. Spacing the frames
evenly should halve the wait at high load, but needs a timer and an estimate of the round trip. It was not built.

Two timers remain. Between regions a receipt takes up to 300 ms, so the window opens after 3 ms. Within a region it opens after 20 ms, because only a write reveals that the peer's machine has restarted.

One connection for each pair of loops would give an eight-core node six windows to each peer. Regions of more than three nodes therefore share one. That choice follows from
[congested-networks.md](congested-networks.md) and from this count, not from a new measurement.

## What went wrong

- **A lost wake-up.** The one-shot event that ends parking was never read. It stayed in the ready list, and arming it again then notified nobody. A transport test hung under the race detector.
- **Half-open connections.** Once the simulation ran real connections, a scan failed after a power loss: its request was the first write on a dead connection. A new liveness connection now probes the others.
- **Endless empty frames.** That probe stayed due on channels without a window, so idle nodes exchanged empty frames with 1.2 cores each. No simulation test noticed, because it cost only CPU.
  It spoiled the first comparison of eight variants, which is not reported.

## The simulation

It runs the queues, frames, checksums, compression, windows and redials on simulated byte streams. Loss, duplication, reordering and partitions still apply to single messages after decoding,
which is harsher than TCP for the protocols, but never stalls a stream. Handshakes and TLS run only in tests with real sockets.
