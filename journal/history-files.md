# History files

## Problem

A cell must answer reads at any retained position, restart from its files, and give space back, at a small cost per
write. A node has hundreds of cells with up to hundreds of files each, and the code must run in a deterministic simulation.

## Measurements

`go test ./internal/history -run xxx -bench . -cpu 1` on a shared AMD EPYC virtual machine, with a warm page cache: 375,000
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
- Opening files and reading index blocks take over half of a 200-row scan's profile. A node-wide cache of descriptors and
  index blocks is the next step if small snapshot reads become the bottleneck.
- On a checksum mismatch Pebble searches for the flipped bit by recomputing the checksum up to 320,000 times. In a block
  with a 1 MiB value, that should delay the error by seconds.
