# Who writes the WAL: io_uring or a thread

## Problem

A batch took a buffered write and an `fdatasync` on a thread. The disk needed about 140 µs for both, and the call 620 µs, mostly in run queues
([scheduling.md](scheduling.md#attributing-the-tail)). The guess was that a loop that submits its own write would remove those wake-ups, and that a
thread would only be the fallback.

## Options

Both were built behind `wal.Appender`, and both write with `O_DIRECT` and `O_DSYNC`. Neither allocates for an append.

1. **io_uring** (8e45fd4). The loop that finds the log idle encodes and submits the batch, and watches the ring in its epoll set. The thread keeps large
   batches and those that leave a segment, and prepares the next segment while the loops write. The fault tests also ran against a simulated ring.
2. **A thread** encodes and writes every batch, and wakes the loop.

Linux AIO was rejected on paper: the kernel destroys its context before it closes the sockets of a killed process, which would delay a failover.

## Measurements

A 32-vCPU EPYC VM has ext4 on a virtio disk, whose interrupts go to one CPU. In the cluster rows, three nodes of four cores switched between the writers, in
alternating runs of 3 s on the main job.

| Measurement | io_uring | Thread |
| --- | --- | --- |
| `BenchmarkAppend`, 256 B, quiet machine, µs | 269, 282, 267 | 304, 323, 315 |
| The same with 64 KiB | 289, 310, 335 | 326, 319, 314 |
| 256 B, busy machine | 821, 446, 442 | 506, 603, 485 |
| The same, with a process spinning on the interrupt CPU | **3,948, 4,040, 4,005** | 440, 577, 517 |
| 920,000 requests/s, 0.2-1 CPUs of steal: mean age of a durable batch, µs | 1,577, 1,434, 889, 919 | 1,143, 810, 681, 857 |
| Write p99 of those runs, ms | 12.3, 11.5, 17.6, 11.8 | 10.5, 12.4, 13.7, 16.9 |
| 600,000 requests/s, busy machine: write p99, ms | 13.9, 12.7, 10.4, 12.1, 25.6 | 12.2, 11.2, 8.8, 9.6, 17.5 |
| Read p99 of those runs, ms | 7.5, 7.5, 6.5, 8.1, 23.0 | 9.4, 9.2, 7.4, 7.9, 16.6 |

The age of a batch favors the thread, because with io_uring it includes the wait for the loop's next turn.

## Decision

The thread. io_uring saves 40 µs on an idle machine, and nothing measurable at the main job's rate. With a busy interrupt CPU, each of its writes takes one scheduler tick.
The likely reason is that an asynchronous direct write leaves the flush of `O_DSYNC` to a kernel worker on that CPU, whereas a thread issues the flush itself.
A server whose loops occupy most of its CPUs cannot rule that case out. A single writer also behaves the same in containers that deny io_uring.

A ring needed one more safeguard. Its write can outlive a killed process and overwrite what the next one has acknowledged, so `Open` had to wait for a `flock`
on each segment. A thread's write ends before its process does.

## Direct writes in format 1

- **Alignment.** Batches are padded to 512 bytes, and some disks accept only 4,096. A write therefore repeats the earlier sectors of its first block, as the page
  cache did before. With `fio`, three writers of 15.5 KiB took a median of 280 µs directly and 444 µs through the cache (one run each).
- **The marker** must stay a write to the cache. At the tail, its dirty page would have to reach the disk before each direct write. It is now the last sector of the
  segment, and its index is its distance from the tail. The recovery of release 33a7810 already draws the right conclusion from such a sector.

## What failed

- The first cluster comparisons showed no difference, because the switch was only read at the start, so both sides used io_uring.
- The zeros that fill a block also erase the remains of a torn batch, and the test of the epoch then passed without an epoch. It now also tears batches that span two blocks.

## What remains

The thread rotates segments between batches, so about one batch per second waits for three more fsyncs.
