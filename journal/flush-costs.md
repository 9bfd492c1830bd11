# What flushes and merges cost

## Problem

At 1.84M requests/s of the main job, flushes and merges share a node's spare CPU with the WAL. The target is a write p99 of 10 ms. **It is still missed.**
These are cores of one node of four, from 10 s of `perf` with 6M keys on a shared 32-vCPU AMD EPYC virtual machine. Each column is one run.

| Work | Before | Direct I/O | All changes |
| --- | --- | --- | --- |
| Writing files | 0.18 | 0.02 | 0.02 |
| Creating files | 0.06 | 0.02 | Below 0.01 |
| S2 | 0.09 | 0.08 | 0.07 |
| Sorting | 0.08 | 0.07 | 0.07 |
| **All flushes; all merges** | **0.48; 0.10** | **0.28; 0.05** | **0.29; 0.005** |
| Apply | 0.44 | 0.46 | 0.47 |
| The WAL | 0.11 | 0.14 | 0.14 |

The flushes in 10 s vary, so the last column does not show the smaller changes. Its merges are mostly postponed beyond the run, not saved.
In a later pair of runs, flushes and merges took 0.36 cores before and 0.19 after. Those runs had 21 and 1 CPU seconds of steal, and the unchanged apply took 0.46 and 0.38.

**Roofline.** A node flushes about 60 MB/s. One sequential and one random pass over those bytes, and two copies, take about 0.03 cores. S2 takes 0.5-1.5 ns for
each byte, or 0.05 cores, and the system calls 0.04. Flushes are thus still at more than twice the limit of this format.

## The page cache

0.15 cores went to clearing new pages of the cache, at 12 µs for each. The host probably has to map them again, so physical machines will gain less.
Most history files are read once by a merge, or never. Flushes and merges now use `O_DIRECT` for each whole 256 KiB of a file. The rest is cached, so no file is padded.

A cell returns to the cache in two cases:

- **Its files are read,** with a quarter of the bytes of a flush since the last one. That threshold was not varied.
- **Flushes lag.** The first version lacked this. In saturated `write-only.json`, merges then read 3.0-3.2 GB from the disk in 10 s, beside 15-17 GB of writes. They now read 0.3-0.4 GB.

| Write-only, thousands of puts/s in alternating runs of 8 s | Before | After |
| --- | --- | --- |
| Always direct | 1,098, 889 | 1,029, 920 |
| **Cached while flushes lag** | 1,048, 920 | 965, 1,001 |

Write-only has not gained. It writes 1.5-1.8 GB/s to the one disk of three nodes, which is about 550 bytes for each put and replica. Twice the rate of Dragonboat would need 2.8 GB/s.

**The cost** is that the first read of a block waits for the disk, and so does a restart of the process. A disk slower than that of [these runs](#together) was not tried.

## Creating files

ext4 without a journal avoids recently deleted inodes, and examines each one of a block group whenever it creates a file there. That took up to 0.9 ms, two or three times in a flush.
A new data directory sets `FS_TOPDIR_FL`, which spreads the replicas over the block groups. `recently_deleted` then fell from 0.014-0.05 cores to below 0.004 for each caller.

## Sorting, merging and blocks

`go test ./internal/storage/history -run '^$' -bench WorkloadFlush -benchtime 15x`, with files in memory. The variants of a row ran at the same time on one CPU. Each figure is one run, in ns for each version, before; after.

| Change | Placements | DNS | Policies | Counters | Write-only |
| --- | --- | --- | --- | --- | --- |
| Mixed-radix abbreviations instead of copies of keys: flushes | 1,179; 1,062 | 674; 568 | 933; **995** | 418; 338 | 477; **505** |
| A loser tree with offset-value codes instead of a heap: merges | 804; 745 | 527; 498 | 602; 597 | 170; 126 | 395; 302 |
| Blocks of 15 KiB: flushes | 929; 911 | 441; 440 | 984; 888 | 325; 323 | 502; **532** |

From 16 KiB on, S2 clears and uses a hash table of 64 KiB instead of 16, and every block was just above that size. Alone, it encodes smaller blocks of placements and policies 20-30% faster, into 1% more bytes.

## Fewer bases

A cell has rows of size B, writes r bytes a second, keeps them for W and writes a base every T. Its mean history is r(W + T/2) + B(1 + W/T).
If rW is at least B, then rT = 2B needs no more space than rT = B. Shorter windows write their [bases at the floor](bases-at-the-floor.md), and are unchanged.

| `BenchmarkWorkloadMaintenance` at twice its write rate, before; after | Merges, ns for each version | Mean files of the head | Mean MB |
| --- | --- | --- | --- |
| Placements | 938; 709 | 7.6; 12.1 | 376; 355 |
| Counters | 224; 195 | 5.5; 9.4 | 62; 59 |

DNS records and policies do not change. The peak of `TestDiskUseOfMainJob` fell from 17.2 to 16.5 GB. A restart or a scan of a busy cell reads a third more on average, which was not timed.
Cells below 4 MiB keep their schedule. With the factor for all, `TestLongWindowCostsOnlyItsOwnVersions` exceeded its limit.

## Together

dff855cc alternated with 1ee0fbf1 on an otherwise idle machine. The latter has all changes except the rule for lagging flushes. No request of the main job failed.

| Figure | Before | After |
| --- | --- | --- |
| Main job, 6M keys, 15 s: write p50, ms | **18.1**, 12.4, 13.6 | **11.9**, 11.4, 10.5 |
| Write p99, ms | **65**, 29, 51 | 28, **29**, 23 |
| Write p99.9, ms | **107**, 38, 70 | **40**, 40, 32 |
| Read p99, ms | **49**, 22, 47 | **22**, 21, 17 |
| Server CPU, s | 192, 193, **194** | **191**, 189, 189 |
| Steal, CPU seconds | **18**, 3, 4 | **9**, 6, 1 |
| `make bench-restart` with 9M keys, soon after their load, s | 2.95, **3.26**, 2.54 | 2.18, **2.43**, 2.35 |

## What failed

**An S2 encoder that probes sparsely.** It indexed every offset of a block's first KiB, and then probed at growing strides. It would save about 0.06 cores, which does not justify a second encoder and larger files.

| Size over the input; ns for each byte | S2 | Strides of 3 to 17 | Strides of 7 to 23 |
| --- | --- | --- | --- |
| Placements | 0.59; 0.50-0.70 | 0.62; 0.29 | 0.62; 0.33 |
| DNS | 0.78; 1.0 | 0.84; 0.56 | 0.86; 0.37 |
| Generated JSON | 0.41; 1.1 | 0.47; 0.91 | 0.54; 0.64 |

## Not changed

- **Apply** has no part above 0.1 cores, and two fifths of it are decoding and prefetching.
- **The WAL** spends two thirds of its time in its write, which on this file system is three disk requests: the data, the inode and a flush.
- **A larger WAL** would make flushes rarer, but keeps more history in memory.
