# What a write costs a node

## Problem

The targets are a write p99 of 10 ms in the main job, 1.5M puts/s in `write-only.json`, and 100,000 transactions of two groups each second, on three nodes of four cores.
**All three are missed.** These are cores of one node, from `perf`, before the changes below.

| Work | Main job, 6M keys, 237,000 writes/s | Main job, 36M keys, after 40 s | Write-only, 854,000 puts/s |
| --- | --- | --- | --- |
| Apply | 0.55 | 0.57 | 0.57 |
| Proposals and Raft messages | 0.21 | 0.21 | 0.21 |
| The WAL | 0.11 | 0.10 | 0.12 |
| Flushes | 0.33 | 0.27 | 0.53 |
| Merges and bases | 0.03 | 0.20 | 0.11 |
| The whole node | 3.50 | 3.03 | 2.97 |

The run with 36M keys is valid only as a profile. Other work starved its generator, whose send delay reached 2.5 s, and 5% of its requests failed.

**Roofline.** A put costs each node 3.5 µs, so four full cores end at 1.15M puts/s. It also costs 445 bytes of disk, so 1.5M would need 2 GB/s of the one disk that the three nodes share.
In the main job, no function has more than 4% of the consensus loop and its worker.

## Changes

Single benchmark runs differed by 30% on this shared machine. Variants therefore ran at the same time on one CPU, where similar code differs by about 2%. Each figure is one such run.

**Large merges wait.** The WAL makes each cell flush about every 8 s, so deltas were small enough to be merged repeatedly before a base replaced them. A merge above 4 MiB now waits for 24 deltas.
A read at a cut pays for that with two to three times as many files, which was not timed. `go test ./internal/storage/history -run '^$' -bench WorkloadMaintenance -benchtime 100x -cpu 1`, before; after:

| Class | Merges and bases, ns for each version | Mean files of the head | Mean MB on disk |
| --- | --- | --- | --- |
| Placements | 1,832; 1,170 | 7.4; 16.6 | 240; 223 |
| DNS | 2,042; 880 | 6.0; 12.5 | 48; 49 |
| Counters | 657; 312 | 3.1; 9.6 | 33; 39 |

| Other change | Own gain |
| --- | --- |
| A flush groups keys in batches, and prefetches exact entry sizes | Counters: 452 to 396 ns. Placements (1,285 to 1,324) and write-only (598 to 599): none. |
| Varints without a loop | 3% of apply in `BenchmarkSaturatedNode`, which is near the noise |
| The state size beside the unflushed size | Not timed. Its cache misses had 0.014 cores. |
| Prefetching WAL records | Not timed alone. The WAL thread outside its writes fell from 0.046 to 0.037 cores between two profiles. |
| Recycling entries of up to 1 MiB | Not timed. `bytes.Clone` had 20% of the allocated bytes in write-only. |
| Scratch memory for transactions | `BenchmarkTwoPhaseApply`: 11% less time, 44 to 28 allocations. One group: 21% less, 19 to 13. |
| Smaller nodes in the tree of locks | None; not kept |

Temporary switches alternated these variants each second, within one write-only run of 35 s. All became [slower](#why-write-only-slows-down) after 20 s.

| Variant | Thousands of puts/s in each second | Mean |
| --- | --- | --- |
| The worker starts after the messages are sent | 814, 875, 840, 845, 595, 617, 762 | 764 |
| **It starts before the leaders propose** | 862, 930, 810, 839, 737, 675, 711 | 795 |
| That, and a worker from 16 KiB | 857, 932, 838, 854, 596, 403, 677 | 737 |
| **That, and no window for entries of 16 writes** (kept as a window of 8) | 856, 982, 890, 956, 930, 565, 692 | 839 |
| That, without [early results](write-results.md) | 815, 878, 805, 913, 850, 464, 600 | 761 |

In the main job, 15 seconds with early results had a median p99 of 45 ms over all requests, and 15 without them 39 ms. Neither difference exceeds the noise, so early results (1d66a04d) were removed.

## Together

Runs alternated 45c1d588 with these changes, those of [tail-causes.md](tail-causes.md), and early results.

| Figure | Before | After |
| --- | --- | --- |
| Write-only, thousands of puts/s | 854, 807, 777 | 904, 866, 871 |
| Its p99, ms | 69, 82, 90 | 87, 89, 98 |
| Main job at 1.84M requests/s, 2M keys, 4 s: write p50, ms | 9.3, 10.4, 22.9 | 7.4, 11.3, 16.9 |
| Its write p99, ms | 29, 35, 52 | 41, 62, 108 |
| Its read p99, ms | 22, 27, 43 | 32, 54, 103 |
| Transactions of two groups, thousands/s | 41.5, 36.1, 36.0 | 38.8, 42.7, 41.6 |

**The p99 of these short runs of the main job is worse in each pair.** The cause was not traced. The third pair had 1.5 and 2.2 cores of steal.

## Why write-only slows down

The disk that the three nodes share is the limit. One run each had 1M keys and 30,000 puts in flight, beside other users of that disk.

| Figure | 7a56d92b | With recycling above the target |
| --- | --- | --- |
| Seconds at 0.8-1.0M puts/s and 1.2-1.4 GB/s | 13 | 19 |
| Afterwards: MB/s that the disk took | 430-790, once 1,250 | 490-650 |
| Afterwards: WAL batches/s, against 130-290 before | 19-103 | 31-96 |
| GB discarded, of about 31 written | 15.6 | 3.3 |
| Thousands of puts/s over 32 and 30 s | 626 | 744 |

The nodes used about one core each while the disk was slow. A cache of the virtual disk probably absorbs the first gigabytes. At about 450 bytes for each put and replica, 550 MB/s carry 400,000 puts/s.

Lagging checkpoints keep the WAL at 2-3 GB. Above its target it deletes each obsolete segment, and allocates a new one. With 7f63b49d, it kept the segments of its peak size for 5-10 s.

**That saved discards, but showed no gain in throughput, and was removed.** The spares also counted against the disk reserve, and `TestDiskBudget` failed with them.
Runs alternated 8924e0f6 with f55d278d, which also starts the apply worker earlier. Every run of 30 s slowed down, after 9-20 s.

| Thousands of puts/s | Before | After |
| --- | --- | --- |
| 30 s on a second, quiet machine | 640, 535, 661 | 550, 651, 674 |
| 5 s on the shared machine | 814, 1,253, 1,049 | 1,183, 1,189, 876 |

In the main job, a WAL cycle took a mean of 0.65 ms. Its write and its flush each had a p99 below 0.7 ms, and the time between batches one of 1.5-1.7 ms. The disk is therefore not the main cause of that tail.

A flush that prefetches 4 or 8 entries at a time, instead of 32, changed by -6% to +9% across three classes. That was not kept.

## Wrong guesses

- **Cache misses limit a flush.** For large values, compression and system calls do.
- **Apply limits transactions.** Cheaper apply on more threads gave no certain gain. The consensus loops are about half busy, and the best median was 47 ms in every version.
  [The causes](transaction-throughput.md) were found later.
