# Writing many rows

**Problem.** Restore and import should reach 1M rows/s on three 4-core nodes. Single puts saturated at about 800,000/s, and each
costs a request ID, a retry result of 40 bytes in memory and in every checkpoint, and a response.

## The command

| Option | Verdict |
| --- | --- |
| Single puts on the stream | Below the target before any parsing. Not built. |
| Sending history files to the replicas, outside the log | Would save the WAL, but needs its own replication, recovery and feed paths. Not built. |
| The gateway divides a large request among cells | A retry after a split or on another node would divide it differently, so no part could be deduplicated. Not built. |
| One command of sorted rows for one cell | Chosen. |

The command is an `Operation` whose value holds the rows, so forwarding, admission, retries and grants needed no new path. It takes
one revision: a revision per row would outrun the clock at 1M rows/s in one cell. A cell stores the leading rows that it owns, and its
retry result records how many those were. A retry is routed by the first key and finds that result on either side of a split, so the
client can send the rest as a new request. Cell boundaries are therefore only a hint.

The first version rejected flags that it did not use while decoding, which [stopped every replica](bugs/undecodable-write-of-rows.md).

## The client

Import sorts 4 MiB at a time, and keeps the last row of a key. A batch waits for earlier batches with which it shares a key, so
a repeated key ends with its last row. The file is parsed twice, so that a bad row writes nothing.
Spooling the parsed rows instead would need temporary space of the file's size.

A backup's files hold rows in the encoding of the command, so restore sends slices of them. It verifies each file twice, because the
file can change between the check and the write.

A restore keeps existing keys by default. Overwriting would lose the writes since the backup, which an undo of a delete does not ask for.
Without a prefix it refuses a cluster with keys, since it would bring back deleted ones, such as revoked policies.

## Measurements

`make bench-bulk CELLS=24 CPUS_PER_NODE=4`, rows of 177 bytes. The first two columns are one run each with 3M rows.

| Million rows/s (CPU µs per row and replica) | First version | Lockstep search and row decoder | The same, 2.5M rows, three runs | The same on tmpfs, one run |
| --- | --- | --- | --- | --- |
| Restore | 0.74 (3.7) | 0.87 (2.4) | 0.96-0.98 (2.2) | 1.12 (2.5) |
| Import, sorted CSV | 0.53 (4.0) | 0.67 (2.9) | 0.66-0.72 (2.9) | 0.86 (2.2) |
| Import, shuffled JSON Lines | 0.51 (5.3) | 0.56 (4.8) | 0.66-0.70 (3.3) | 0.81 (2.6) |

The third column is a later commit with fewer rows, so its gain over the second is not that of a change here.

In the first version, the search of a leaf of the ordered index took 27% of a node's CPU for shuffled rows, and decoding rows 7-10%.
A leaf holds only record IDs, so each comparison misses the cache twice. `table.AscendingBatch` runs the binary searches of 32 keys in
lockstep, and remembers each key's successor record, which stays valid while lower keys are inserted.

| `BenchmarkRowWrites`, ns per row; one run on a busy machine | Ascending | Four interleaved runs | Shuffled |
| --- | --- | --- | --- |
| First version | 531 | 1,063 | 2,501 |
| Lockstep search | 509 | 873 | 1,949 |
| And the decoder for the usual field order | 427 | 908 | 1,613 |

A fast path for JSON strings of plain ASCII raised `scan --output json` from 0.82 to 1.29M rows/s.

## Keeping more cells busy

At first a sorted file reached one cell, and so one event loop of each node, at a time. A shuffled one waited for the slowest cell of every 4 MiB,
because batches were ordered by key range.

- **Sections.** The check records the lowest and highest key of each chunk, and merges chunks until each section lies below the next. Up to
  eight sections are then written at once. They share no key, so their order is irrelevant. This needs offsets into the file, and so UTF-8.
- **Order by key.** A batch merges its keys with those of each pending batch whose range overlaps, and waits only if one is shared.

`make bench-bulk KEYS=2500000 CELLS=24 CPUS_PER_NODE=4`, one run each, in this order:

| Million rows/s (peak MiB of the client) | Before | Sections | And order by key |
| --- | --- | --- | --- |
| Import, sorted CSV | 0.57 (280) | 0.69 (356) | 0.68 (330) |
| Import, shuffled JSON Lines | 0.51 (234) | 0.53 (273) | 0.63 (275) |
| Restore, which neither changes | 0.71 (272) | 0.66 (300) | 0.68 (288) |

The last row shows noise of about 7%. It is also well below the earlier 0.96-0.98, at 3.8 µs of CPU per row and replica instead of 2.2. Whether the machine or
the commits in between caused that was not determined.

The memory of a restore seemed to grow, from 177 MiB at 2M rows to 324 at 8M. The smaller backup had files of about 3 MiB, one per cell. With full
files of 8 MiB it was 279, 296 and 245 MiB at 4M, 8M and 16M rows.

## What remains

The expectation was that CPU would stay the limit. It is not: the nodes use 6 to 7 of their 12 cores.

- A row costs about 1.5 KB of disk writes: the WAL, a delta and a share of bases, on three replicas. The three nodes share one disk,
  which takes 1.5 GB/s during a restore. Without the disk, the rates are only 15-25% higher, so it is not the only limit.
- The times include the check of the whole input, during which the nodes are idle.
- With the [pipelining](#keeping-more-cells-busy), both imports are within 10% of a restore, so the remaining limit is common to all three.
- One profile of a node during a restore, on a busy machine, has no single large item: system calls 40% (15% mapping arena pages, 6% WAL writes),
  merging history 16%, applying rows 14%, copying 11%, and clearing new buffers 6%. Of the last, half is the copy of each command in `copyToSlot`.
- First-touch page faults for the table and the unflushed history take 10-16% of a node's CPU.
