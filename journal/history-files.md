# History files

## Problem

A cell must answer reads at any retained position, restart from its files, and give space back, at a small cost per
write. A node has hundreds of cells with up to hundreds of files each, and the code must run in a deterministic simulation.

The first version stored Pebble sstables. "A format of its own" describes what replaced them.

## Measurements

`go test ./internal/storage/history -run xxx -bench . -cpu 1` on a shared AMD EPYC virtual machine, with a warm page cache: 375,000
keys of 38 bytes, values of 200 bytes, Zipf writes. Reads see a base, 5 deltas and half a flush in memory, with a write
between any two reads. Ranges cover three runs.

| Operation | With cgo | Without cgo (one run) |
| --- | --- | --- |
| `Append` (the only part on the event loop) | 110-190 ns | |
| Append, sort, flush and bases, per version, with fsync and the load generator | 2.9-3.1 µs | |
| Point read of a uniformly chosen key | 156-162 µs | 202 µs |
| Scan of 200 rows | 344-362 µs | 380 µs |
| Page of 4,000 rows | 1.61-1.63M rows/s | 1.68M rows/s |

## Decisions

Only the sort was measured against its alternative. The other choices come from reading Pebble's source, or from arithmetic.

| Question | Choice | Rejected |
| --- | --- | --- |
| Table format | Row-oriented (Pebblev2), 16 KiB blocks, no compression | The columnar formats write from their own goroutine. The row writer starts one too, but leaves it idle. |
| Footer | Its checksum is in the manifest | Trusting it: this format has no footer checksum, so damage there can go unnoticed or send a read to the wrong offset. |
| Revision | A suffix of the table key, with a custom comparer | Pebble's sequence number: a seek cannot target it, so a read would step through every newer version of a hot key. |
| File descriptors | Held only during a read, at most 33 | A descriptor cache needs a node-wide bound and eviction. |
| Caching | The parsed footer and properties of each file, but no blocks | Pebble's block cache needs a node-wide budget and an explicit release. |
| Unflushed versions | Readers sort only the new entries, and merge runs geometrically. The flush reuses the runs. | One run per chunk makes over 100 sources per read. A skip list puts the cost on the event loop. |
| Sort | By the 8 bytes after the common prefix, recursively within ties: 2.89, 3.15, 2.89 µs per version | One level, then full comparisons: 4.01, 3.32, 3.67 µs in alternating runs. Keys of one tenant tie in the first level. |
| Expiry | A gap in the chain of files | A stored floor adds nothing: deltas never lose versions, so a chain without a gap is exact. |

## A format of its own

A saturated replica has about 2 µs per put for all of storage, and history alone took that. The sstable reader and writer
paid for comparers, internal keys and per-file state that this package does not use. The same benchmarks, now in CPU time and
with the keys drawn in advance; ranges cover three alternating runs:

| Operation | Sstables | Now |
| --- | --- | --- |
| Append, sort, flush and bases, per version | 1.85-1.95 µs | 0.94-0.97 µs |
| Bytes allocated per version, including the arena's growth | 366 | 37-48 |
| Point read | 143-145 µs | 29-32 µs |
| Scan of 200 rows | 263-321 µs | 184-193 µs |
| Page of 4,000 rows | 1.9-2.5M rows/s | 2.9-3.0M rows/s |
| `Open` and `LoadLatest`, per key | 401-412 ns | 273-287 ns |

| Change | Own gain |
| --- | --- |
| Checksummed blocks with one cached index per file, read-ahead, pooled buffers, chunks in the arena and a radix sort (measured together, one run) | Version 1.78 to 0.95 µs; point read 129 to 104 µs |
| A Bloom filter in each delta | Point read 101 to 36-46 µs, with no measurable cost per version |
| No copy of the chunk list for each read | Point read 36-41 to 29-32 µs, and 19 to 3 kB allocated |
| A base falls due at 0.6-1.4 times the previous one's size, chosen by its checksum | Not measured. Equal cells no longer write their bases together. |

The guess that a cached index would make small reads fast was wrong. Opening and closing a file through `vfs` takes about 9 µs
in system calls, twice as long as reading a block. The filter avoids most opens of a point read. A short scan still opens every
file of its chain, and only a descriptor cache would change that. An index stays cached until a whole interval between manifest
updates has no read, so its memory follows the working set without a node-wide budget.

**Whole replica.** `BenchmarkSaturatedStorage` in `internal/cell` (96 cells, 1M keys, skewed 128-byte puts) costs 1.42 µs per put
for the table, retry results, history, flushes and bases, including building the entries (one run). The kernel's share is 0.2 µs,
copying 0.14 µs and sorting 0.2 µs; no other function exceeds 10%.

**Restart.** `BenchmarkRestart -cpu 4` loads 30M keys in 9.5 s, or 9.1 s without huge pages (one run each). 30% of it is page
faults. All its cells read the same files, it verifies only one chain for each, and it replays no WAL. `Open` still reads every
retained file, so a long retention adds to this.

**Interference with the WAL.** A loop of 32 KiB writes with `fdatasync`, beside a writer of 100 MiB files on ext4 with `discard`
(two runs):

| Background work | p99 | Maximum |
| --- | --- | --- |
| None | 0.5-1.2 ms | 0.7-3.9 ms |
| Writes with one final `fsync` | 1.3-5.7 ms | 24-32 ms |
| Writes with `sync_file_range` every 1 MiB, as `checkpoint.FileWriter` does | 1.0-1.2 ms | 3.1-4.1 ms |
| Unlinking the files | 0.5-1.8 ms | 4.5-9.6 ms |

An unlink can delay one sync by several milliseconds. Truncating in steps was not tried, because `vfs` has no such call.

## Collection

1. Drop the files that neither the floor, nor a later position, nor a pin needs.
2. Write a base when the deltas outgrow the previous one. Disk use is then about twice the window's versions, plus up to
   twice the live data.
3. A quiet cell never reaches that point, even after deleting everything. It writes a base at the floor once the floor is past
   the old base by a minute, or by the time that the rewrite takes at 64 kB/s (26 minutes for 100 MB).
   Both are 20 times shorter while the node refuses writes (`bugs/slow-recovery-from-full-disk.md`).
4. An equally old pin gets its own base, unless it shares one: 100 adjacent pins must not become 100 copies.
5. Merge 4 or more small deltas of similar size, up to 32 MiB. The 16 MiB deltas of a busy cell are never merged.

## Failures and limits

- The random model test did not notice a gap check that was off by one revision, which a deliberate mutation showed.
  `TestGapOfOneRevisionIsExpired` covers it now.
- With sstables, a checksum mismatch made Pebble search for the flipped bit by recomputing the checksum up to 320,000 times.
- The new files are about 700 bytes smaller, so the crash test no longer reached its size limit for bases. It now also runs with
  a lower limit.

## Verification of files

A restart verifies the files that it loads and the newest 64 MiB of others for each cell, and the rest afterwards at 1 MiB/s.
That pass repeats daily, and every read verifies its blocks. The cut log and the files of the audit log are verified at 4 MiB/s, after a start and 10 minutes after each pass.
A root replica with a corrupt file keeps serving all other cuts until it has copied a checkpoint from a peer. It rebuilds a file that is corrupt on that peer from its own cuts, or from its own copy of an audit file.
A sole voter has no such peer. It loads without a truncated or missing audit file, and keeps the bytes of a corrupt one under a new checksum, so that new replicas can copy its checkpoint, and reports its records as a gap.
