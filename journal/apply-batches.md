# What a replica pays for a committed write

## Problem

Every node of a three-node cluster applies every write. At 1.84M requests/s of the main job, apply took 2.4-2.7 µs for each write, or 0.6 of the consensus loop's
one core. Flushes and merges took another 1.4-2.0 µs. The aim was less than half of each. **That aim is missed.**

The 2.4 µs of one profile were 0.57 of prefetching, 0.51 of inserts and deletes (12% of the writes), 0.20 of decoding each entry twice, and many parts below 0.15.

## Roofline

A small C program read random lines of 4 GiB with huge pages, on a shared AMD EPYC virtual machine. One run:

| Access | ns for each address |
| --- | --- |
| Dependent loads | 280 |
| 32 prefetches back to back: one line; six lines | 24; 29 |
| The same with about 300 instructions between them, which take 39 ns | 89; 110 |
| One prefetch in each 390 ns of other work, less that work | 114 |

So a prefetch does not hide behind computation, probably because its TLB miss blocks retirement. That ruled out a rolling pipeline. Misses overlap only with each other, and
`cpucache.Batch` therefore collects addresses and prefetches them in one loop. A write touches about 9 addresses, its entry about 15, and an insert about 50 more. That is about 0.5 µs.
The instructions take as long again: a put to a cached key costs 0.4-0.6 µs. This structure of the table thus ends near 1 µs.

## Apply

`go test ./internal/cell -run '^$' -bench 'LargeNode|SaturatedNode' -cpu 1` reports `apply-ns/op`. The variants ran side by side on a busy machine, in three rounds. Each row includes those above it.

| Change | 12M keys, entries of 2 writes, ns | Skewed puts, entries of 64, ns | Kept |
| --- | --- | --- | --- |
| Before | 2,435, 2,043, 2,208 | 691, 534, 590 | |
| ba9a10d5: one decoding, batches of 64 commands across cells, inserts and deletes in lockstep, unused IDs, holes linked through their slots | 1,986, 1,661, 1,653 | | Yes |
| bb865658: table headers, page numbers and waiting operations | 1,988, 1,807, 1,677 | | Yes, for reads and leaders, which this benchmark lacks |
| 5bd28105: each leaf guesses the index of its next insertion | 1,994, 1,660, 1,682 | 629, 564, 558 | No |
| Profile-guided optimization, with profiles of both workloads | 1,878, 1,586, 1,637 | 547, 539, 476 | Only measured |

The parts of ba9a10d5 were not timed separately. In profiles of a cluster, inserts and deletes fell from 0.51 to 0.38 µs, and decoding from 0.20 to 0.12 µs.
A put to an etcd namespace stayed at 16-18 µs in `BenchmarkNamespacePut`, which includes building the request.

Wrong guesses, from one round each:

- **Larger batches are better.** 192 commands took 1,885 ns, 64 took 1,682 and 32 took 1,748.
- **The processor drops dense prefetches.** Loading the first line of each range took 1,837 ns and loading all lines 1,910, against 1,724 with prefetches.
- **Followers should defer apply.** This was not built. Each replica of the main job gets a read every 0.4 ms and a write every 0.8 ms, so a read would demand nearly every entry at once.
  A saturated write load already has long entries. `parallelApplier` therefore stays.

## Flushes and merges

`go test ./internal/storage/history -run '^$' -bench WorkloadFlush -benchtime 25x -cpu 1`, with 375,000 keys and files in memory. Each figure is one run: ns for each version, of flushes + of merges.

| Variant | Write-only | Placements | Counters |
| --- | --- | --- | --- |
| Before, first series | 717 + 492 | 1,000 + 963 | 418 + 200 |
| Sort copies of distinct keys through a table of groups; two comparisons fewer for each merged entry | 699 + 465 | 1,106 + 1,029 | 502 + 174 |
| Also skip up to 15 blocks after failures to compress | 491 + 312 | 980 + 968 | 538 + 196 |
| Before, second series | 664 + 501 | 1,063 + 1,133 | 478 + 199 |
| **Each group stored with its key, and prefetched** (a1afe885) | 440 + 331 | 903 + 904 | 419 + 183 |

For placements, S2 and system calls are now over half of the time. In a cluster, writing and creating files took 0.28-0.97 µs for each write with the same code. The cause of that spread was not traced.

## The cluster

Three nodes of four cores ran on an otherwise idle machine, with a CPU profiler. Three rounds alternated the parent of ba9a10d5 with that commit plus only the changes above. Times are CPU for each write and replica.

| Figure | Before | After |
| --- | --- | --- |
| **Main job:** 192 cells, 9M keys, 1.84M requests/s, 10 s | | |
| Apply, ns | 2,622, 2,654, 2,661 | 2,386, 2,447, 2,423 |
| Flushes and merges, ns | 2,035, 1,397, 1,409 | 1,660, 1,448, 1,425 |
| Write p99, ms | 62, 35, 47 | 40, 44, 79 |
| **Write-only:** 96 cells, 1M keys, 30,000 in flight, 12 s | | |
| Apply, ns | 936, 887, 878 | 907, 897, 905 |
| Flushes and merges, ns | 1,012, 1,039, 1,021 | 763, 786, 754 |
| All work, ns | 3,472, 3,396, 3,354 | 3,115, 3,177, 3,174 |
| Thousands of puts/s | 792, 821, 829 | 862, 821, 838 |

The certain gains are 9% of the main job's apply, and 25% of the flushes and merges of write-only. The runs are too short for collection.

## Not tried

- The location of a record in its hash slot, which removes one of three dependent misses.
- Abbreviated keys in leaves, which would remove about 40 addresses from an insert for 2-3 bytes per key.
- Batches across cells on the worker of `parallelApplier`, and then a lower threshold for it.
