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

## The roofline

At this point the three commands reached 0.63 to 0.90M rows/s, and a Go profile had looked flat. `perf`, with kernel symbols, had one large item: **43% of the nodes' CPU
cleared new huge pages**. Mapping 1 GiB takes 0.05 s if the guest has just freed it, and [3.5 s](live-table.md#second-design-an-arena) otherwise. The system time of one command varies
from 6 to 21 s, and that explains the runs that had differed without a known cause. The second limit is the disk that the three nodes share.

| Limit, for rows of 177 bytes | Cost of a row | Million rows/s |
| --- | --- | --- |
| The disk: 1.3 GB/s into new blocks for one writer; 0.8 for three in a busy hour | The WAL and a delta on three replicas: 1.16 KB, or 1.06 KB until the command ends | 1.1-1.2; 0.7 in that hour |
| 4 cores, with pages that the host has backed | 2.0 µs sorted, 2.4 µs shuffled, on each replica | 2.0; 1.7 |
| The same with new pages | 0.8 µs more for the table, and about 2 s per node for buffers | 1.1; 1.0 at 2.5M rows |
| Two event loops, shuffled | 1.2 µs | 1.7 |

The check of the input adds 0.1 to 0.3 s. So the work was to write fewer bytes and to touch fewer pages.

## Fewer bytes and fewer pages

2.5M rows into 24 cells, or into one. Each row of the table adds one change, and is one run of each case. System time shows how many new pages a run met, so the
bytes and the user time are the reliable figures.

| Change | Restore: s (GB to disk) | Into one cell | Shuffled import: s (user, system CPU s) |
| --- | --- | --- | --- |
| Before | 3.44 (3.75) | 3.91 (5.33) | 2.79 (14.6, 6.2) |
| No base while the chain is smaller than the live table (c2f5bc2) | 2.31 (2.97) | 3.95 (3.86) | 2.78 (13.4, 6.8) |
| No base record in the WAL that would repeat 1 MiB of entries (019302f) | 2.07 (2.75) | 3.70 (3.05) | 3.19 (14.2, 10.0) |
| Insertion into the leaf that the batch has found (an early form of 31dfec8) | 1.97 (2.77) | 3.04 (3.01) | 2.77 (12.2, 9.1) |
| Splits before the load (dc0ec09), which take 0.12-0.15 s | 2.39 (2.78) | 2.83 (2.88) | 3.39 (12.4, 15.7) |
| A window of 14 MiB instead of 8; 12 were kept, within the node's budget of 16 | 2.27 | 2.42 | 2.55 (12.4, 6.5) |
| A larger budget and window, which the stream limits to 16 MiB: not kept | 2.05 | 2.30 | 2.42 (11.9, 6.0) |

- **Bases.** In a load a base only copies the deltas. Counting new keys in each delta was rejected on paper: a queue creates keys all the time and has none. The size of the
  live table is exact, and already known. A chain still ends at 32 deltas.
- **The leaf search** later kept each candidate's slot between its steps. User time fell from 12.2-12.4 to 10.1-10.3 s; other commits lie in between.
- **Splits.** The keys of a real load, such as `vm/`, lie in one cell of a new cluster, and so on one event loop of each node. The check samples a key per 128 KiB, and a nearly empty
  cell is split into parts of 64 MiB, the size of the main job's cells. The split key is the shortest one near the boundary, so it avoids key groups without knowing the rules.
- **The log in memory.** Each replica kept 1 to 2 s of entries, which was most of the load. Shortening that time would send a follower that lags by 300 ms to a
  checkpoint copy after a failover. Instead a busy leader sends the index that all replicas have (821e261).

| Alternating, each after 3 s without a cluster: s (system CPU s) | Before 821e261 | After |
| --- | --- | --- |
| Shuffled import | 3.44 (19.2), 2.67 (12.7) | 2.30 (7.4), 2.29 (7.4) |
| Restore | 2.55 (14.8), 2.68 (14.3) | 2.11 (7.5), 2.16 (8.1) |

`scan` copied each row three times, and tested each byte. Borrowed rows, and tests of 8 bytes at once, raised CSV from 0.96 to 2.11M rows/s and JSON from 1.43 to 2.84 (bf3b794, one run each).

The collector's headroom [follows the allocation rate](scheduling.md), so a load grew the heap to its maximum of 1.25 GiB of new pages. Leaving objects above
32 KiB out of that rate (81f9153) took a shuffled import from 3.18 and 3.62 s to 2.82 and 2.92 s, in a busy hour.

## Bytes and hops on separate machines

**Problem.** 150M keys of the main job took 185 s on 12 eight-core servers, whose networks carry 130-250 MB/s and whose disks write 160-280 MB/s. Half of their
cores idled. The generator sent single puts through any node, so a row of about 250 bytes crossed the network four times and reached a disk six times.

`make bench-load KEYS=6000000 CELLS=400 SCENARIO_FLAGS='-nodes 12'` counts those bytes on one machine. Three alternating runs:

| | Million rows/s | Network bytes per row | Disk bytes per row | CPU µs per row |
| --- | --- | --- | --- | --- |
| Puts, to nodes of 0fa806d | 0.26, 0.27, 0.27 | 1,215 | 1,222-1,243 | 45-59 |
| Row batches, at 063037e | 2.23, 2.17, 2.13 | 520 | 487-493 | 8.0 |
| The same without merged runs | 2.13, 1.99, 1.92 | 523 | 481-493 | 8.6-8.9 |

063037e also [compresses history files](compression.md), and its load ends before most history is flushed, so the disk column overstates the gain.
Rehearsals on a shared machine, with 3M keys and two runs each, removed one change at a time. The network column there includes the traffic of other processes.

| | Network bytes per row | Disk bytes per row |
| --- | --- | --- |
| All changes | 524, 527 | 449, 445 |
| Without compressed entries | 938, 774 | 837, 839 |
| Without routing to leaders | 806, 757 | 450, 456 |

- **Row batches** alone (3bccd79) raised one such rehearsal from 0.08 to 0.34M rows/s. Drivers of other stores keep their puts.
- **Compressed entries** (60187b5) had been rejected, because they save only the WAL's half of the disk. They also save on two of the three transfers. The leader compresses
  a whole entry with S2, behind a feature level. Compression in the client would save on the third transfer too, but needs a new request, which every node on the way
  must expand for validation and grants. It was not built.
- **Routing** uses one `Client` for each leader, whose other endpoints are its fallback, so retries and failover needed no new path. It uses only configured
  addresses: an advertised one may lead to another cluster.
- **Merged runs.** 4 MiB of shuffled rows give each of 400 cells 10 KB. A producer now merges up to 32 MiB, until each cell has 96 KiB.
- **A congestion window for each node** replaces the fixed 12 MiB, which 12 generators would have sent to a budget of 16 MiB. A mock node that stores 1 MiB/s received
  each byte of a 6 MB import 4.91 times before, and 1.06 times after. The nodes' throttle delayed no batch in any of the runs above.

## The shuffled import

Three alternating runs of `make bench-bulk KEYS=2500000 CELLS=24 CPUS_PER_NODE=4`. Other commits lie between the two.

| | 0fa806d | 063037e |
| --- | --- | --- |
| Shuffled import, million rows/s | 0.51, 0.95, 1.02 | 1.07, 1.10, 1.04 |
| Its peak MiB of a node | 1,615-1,660 | 1,059-1,105 |
| Its CPU seconds of the client | 10.3-11.3 | 8.7-9.2 |
| Sorted import | 1.31, 1.24, 1.33 | 1.24, 1.18, 1.14 |
| Restore | 1.37, 1.41, 1.33 | 1.19, 1.23, 0.95 |

The run of 0.51 was the first on its machine, and met the most new pages. In two rehearsals on a shared machine, the new code reached 0.67 and 1.25.

Half of the nodes' CPU cleared pages, and nearly half of those belonged to the Go heap. The first guess was that the last, small batch of each cell counted as
a small allocation. Joining it to the one before, with the routing, saved only 150 MiB in one rehearsal. The heap profile then showed the cause: the 32 searches of
`AscendingBatch.Prepare` escaped to the heap, because pointers to them were appended to a slice. That made 100 bytes of garbage per shuffled row, and 700 MB of
headroom (f58e2ba). The client also no longer unquotes a JSON string that has no backslash.

## What remains

- By extrapolation, each of 12 servers receives 6.5 GB and writes 6.1 GB for 150M keys, which
  takes 50 s at 130 MB/s. History that is flushed or merged later adds to the writes. One later run [on 12 such servers](../docs/performance.md#one-region) took 54 s.
- Restore and sorted import of incompressible rows lost about 10% on one machine. Attempts to compress entries and history blocks, and the slow start of the
  window, are candidates; they were not measured apart.
- Half of the remaining network bytes are the client's uncompressed batches.
- Sorting the whole file would make every insertion ascending, but needs temporary space of its size.
- The children of a split start with their parent's leader, and five cells divide unevenly over two event loops.

## The exact input rules of import

| Input | Accepted |
| --- | --- |
| Fields | `key` and `value`, or their `_base64` forms, in any order and case. Others are ignored. Values are stored as written, spaces included. |
| JSON Lines | One object per line. A `value` that is a number, a boolean, an array or an object is stored as its JSON text. |
| CSV | A header is required, and decides the delimiter: comma, semicolon, tab or bar. Title lines above it, empty rows and repetitions of the header are skipped. A line break inside quotation marks is stored as written, or as LF if every line of its row ends with CRLF. |
| Text | UTF-8, or UTF-16 with a byte order mark; otherwise give `--encoding`, such as `windows-1252`. Bytes that are invalid in the encoding are errors, and so is U+FFFD outside UTF-8. Lines end with LF, CRLF, CR or CR CR LF. |

A line that has two possible meanings is a bad row:

| Line | What to do |
| --- | --- |
| A row with the `type` `delete` and no value, as `history`, `changes` and `watch` print | An import deletes nothing. Import the output of `scan` or `list`. |
| A row with the `expires_at` or the `lease` of an export. In a row without `revision`, those are your own fields, unless they hold Unix microseconds or a lease ID. | An import stores only permanent keys. Use `backup` and `restore --prefix`, or give `--drop-expiry` to make the keys permanent. |
| A line above the header that could be a row, as after `sort`, or a title that holds any of the delimiters | Move the header to line 1, or give `--header-line N` to skip the lines above it. |
| A second header with other columns | Import each file separately. |
| A second `key,value` in a file of two columns | Remove it. JSON Lines can store a row with that key and value. |
| A key or a value with spaces around it, below a header with such spaces, as in `key, value` | Give `--padding keep` to store the spaces, or `--padding trim` to remove those outside quotation marks. |
| A row without a value, in an export whose column `value` or `value_base64` was removed. `key_base64`, `create_revision` or `source_revision` identifies an export. | Add that column. |
| A key such as `Total` or `Sum`, in any case, unless the row has the `revision` and `version` of an export | Remove the totals. JSON Lines can store such a key. |
| A row that starts with a byte order mark, or has a CR outside quotation marks | Remove it, or quote the field to store it. |

A sorted UTF-8 file is written from up to eight offsets at once. A file in another encoding, or with CR line endings, is written from its start.
An unsorted file with keys under a [key group](../docs/transactions.md) rule is sorted first, in `$TMPDIR`, which needs up to twice the size of the file.

## How loads and large scans reach their replicas

List all nodes of the region in `--endpoints`, by their advertised addresses. Each batch then goes directly to the leader of its cell; otherwise the
first endpoint forwards it, which costs one more transfer of each row. At most 12 MiB are in flight to one node, so a round trip of 100 ms allows
120 MiB/s for each endpoint. The client sends less to a node that delays or refuses batches. Without TLS, a leader compresses its batches for its followers and the WAL.

Before their first write, both [split](../docs/splits.md) each cell that has fewer than 1,000 keys and would receive 128 MiB or more, into parts of about 64 MiB.
Declare key groups before such a load. Without the grant for splits, the load runs more slowly, and the cells split by themselves.

### Where large scans read

Any node serves any scan, and relays the pages of the cells that it lacks. Once such a scan has returned 512 KiB, or a digest 16,384 rows, the Go client calls
`Bulk.LocateCells` and reads each remaining cell from the advertised address of a node that has a replica. Backups, `verify` and reads with
`ExpectManyRows` do so from the first row. If the answering node reaches no voter of a cell, the client still tries one.

If that node fails, belongs to another cluster or sends nothing for 2.5 s, the read continues through the configured endpoints, and the client avoids the node for up to a minute.
After two unreachable nodes it tries no new one for a minute, so scans also work behind a proxy or a firewall.
