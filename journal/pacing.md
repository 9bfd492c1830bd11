# Pacing, and the cost per Raft entry

The intervals of this entry no longer exist. [write-batching.md](write-batching.md) describes what has replaced those of the write path.

## Problem

The baseline served the main job's 920,000 requests/s only with all cores busy, and a p99 of 170 to 980 ms. Its profile was not
dominated by per-operation work but by per-batch work: wake-ups, socket writes (8-10 µs each), an fsync, and one Raft entry or read
round per cell. With 96 cells and 120,000 writes/s, a cell gets one write every 0.8 ms, so an entry that is proposed at once holds
hardly more than one write.

## Where a request can wait

| Stage | Interval | Applies |
| --- | --- | --- |
| Client sends | 1 ms | While earlier operations are in flight ([client-stream.md](client-stream.md)) |
| Poller reads | Up to 1 ms | From 64 unanswered operations per poller |
| Event loop takes forwarded reads | 0.6 ms | From 15,000 per second and loop |
| Event loop takes writes | 2 ms | From 4,000 per second and loop |
| Responses | 0.5 ms | While the connection has other operations running |
| Forwarded requests and results | See [forwarding.md](forwarding.md) | |

Raft messages and WAL completions are never paced. They are on the path of a batch that has already waited.

## Fixed against adaptive

Fixed pacing is the same code with thresholds of zero. A sequential caller then waits for the next interval at each stage. On an idle
cluster the median get took 2.1 ms in three runs, against 0.32, 0.33 and 0.41 ms; the median put took 2.2, 2.2 and 2.3 ms, against 0.87, 0.95 and
1.19 ms. To repeat that, set `MinRate` and `minPacedOperations` to 0 and run `make bench-idle`.

Adaptive pacing does nothing below its thresholds and is identical above them, so it has no case in which it loses to
fixed pacing. Its own weak range is just above the threshold: 64 synchronous callers wait 2.7 ms for a get that takes one caller 0.4 ms,
although the servers are almost idle. A poller's interval is therefore at most three times the duration of its recent rounds (c6df3f9). With 256
operations in flight that gave 142, 125 and 132 thousand operations/s, against 105, 101 and 102 with a fixed interval, and a median read of
1.6-1.8 ms against 2.3-2.4. At 460,000 requests/s the difference was within the noise.

Single runs on an otherwise idle 32-core machine, with 9M keys and three nodes of 4 cores. Commit 6125c64 is the last with the
environment variables that select the variants.

| Variant | Requests/s | Cores per node | Write p99, ms |
| --- | --- | --- | --- |
| Poller 0.5 ms, loops 1 ms | 800,000 | | 30 |
| Poller 1 ms, loops 1 ms | 800,000 | | 73 |
| Poller 1 ms, reads not paced in the loops | 800,000 | | 54 |
| The same with [background priorities](scheduling.md) | 800,000 | 3.09 | 20 |
| The same, writes not paced | 800,000 | 3.25 | 28 |
| Poller 1.5 ms, writes 2.5 ms, client 2 ms | 800,000 | | 21 |
| The chosen intervals | 920,000 | 3.57 | |
| No pacing in the loops | 920,000 | 3.66 | |

The p99 of a single run varies by a factor of two, so only large differences count. The gain in CPU is smaller than expected: 3-5%.
A loop that is nearly saturated forms batches by itself, and without pacing it spends whatever CPU is left on smaller batches. For the
same reason CPU time is a poor measure here: the nodes use 3.2 cores at half the load and 3.6 at the full load.

Two equal intervals in series are a trap. A batch from the poller just misses the loop's interval and waits a whole further one, so the
loop's read interval is shorter than the poller's.

## What else cuts the cost per entry and per operation

Each row adds one commit to the row above. All ran in turn, three times, with the same generator: 2M keys, 600,000 requests/s without the large
scans, 3 s of warm-up and 7 s measured. No run had an error.

| Commit | Change | Cores per node | Write p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| e0e76be | Before these changes | 3.35, 3.29, 3.25 | 44, 86, 62 | 47, 102, 70 |
| 4acc2c3 | Lend results to callbacks; no allocation per operation | 3.22, 3.26, 3.25 | 33, 48, 50 | 33, 55, 54 |
| 8de93ae | Decode peer messages on their event loop | 3.22, 3.20, 3.15 | 37, 30, 28 | 40, 31, 31 |
| 7a40f33 | Pace busy event loops | 3.08, 2.97, 3.09 | 17, 18, 20 | 18, 17, 20 |
| 086750f | Send commit notices lazily, unacknowledged | 3.01, 3.07, 2.96 | 16, 22, 17 | 16, 22, 16 |
| 9e08144 | Send before applying, prefetch across cells, pace writes separately | 2.82, 3.01, 3.00 | 14, 17, 18 | 14, 16, 17 |
| dccf926 | No shared counter; separate cache lines | 2.93, 2.98, 2.93 | 15, 17, 16 | 13, 15, 14 |
| a9ba1a0 | Compact the in-memory log early | 2.96, 2.84, 2.94 | 15, 15, 16 | 14, 13, 15 |
| dda59d4 | Spread checkpoints | 3.04, 2.99, 3.01 | 16, 22, 16 | 14, 19, 13 |
| 7fc84e8 | Prefetch operations that cross cores | 2.95, 2.95, 3.04 | 14, 19, 18 | 12, 18, 14 |
| 654e57c | Write peer messages from the sender | 2.97, 2.90, 2.89 | 19, 16, 14 | 12, 13, 12 |
| d42e8aa | Separate inboxes for reads and writes | 3.00, 3.13, 3.02 | 17, 18, 16 | 15, 16, 14 |
| ac30a55 | Reuse WAL buffers | 3.02, 3.02, 2.98 | 14, 15, 17 | 12, 13, 13 |
| 9669a61 | Background priorities; 1 ms poller | 2.70, 3.04, 2.93 | 10, 15, 15 | 8, 14, 13 |
| 7d8683c | Three loops and two pollers | 3.26, 3.32, 3.23 | 16, 16, 15 | 14, 14, 13 |

Removing allocations, decoding on the loop and pacing take the p99 from about 60 to 18 ms. Most later steps are within the noise of this test. Those that
address collections and checkpoints matter in longer runs with more keys, which 7 s do not show; for the prefetch between cores, the direct
writes and the separate inboxes, this test shows no gain. The last step costs CPU at this rate, and pays only at saturation
([scheduling.md](scheduling.md#how-many-loops-and-pollers)).

## Intervals that follow the round trip

A region of 12 eight-core servers saturated at 4.3-4.6M requests/s, with round trips of 15-20 ms. Stages that run every 1 or 2 ms then pay for many
small batches, and save almost no latency. Each interval is now at least a fraction of the region's typical round trip. The thresholds for being busy are unchanged.

These are rehearsals on a shared machine: 6 nodes with `GOMAXPROCS=4` and the generator on 12 CPUs, 48 cells, 500,000 keys, 300,000 requests/s without scans, an emulated
round trip of 12 ms and data in memory. Each row adds one commit. All ran in turn, three times, with CPU time from 5 s, and without an error.

| Commit | Interval | Server CPU per request, µs | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| Before | Fixed | 27.5, 28.8, 29.6 | 37, 43, 47 | 62, 107, 120 |
| c637724 | Writes 1/2 of the round trip, forwarded gets 1/4 | 28.1, 27.6, 28.4 | 40, 42, 42 | 69, 95, 79 |
| 5809f21 | Pollers 1/6 | 25.8, 26.6, 27.2 | 38, 41, 42 | 58, 70, 74 |
| 12b5749 | Peer frames 1/3 | 18.6, 19.5, 20.1 | 47, 47, 47 | 72, 72, 72 |

The median write rose from 42-50 to 58 ms. The first three rows nearly fill the 12 CPUs, so their p99 includes delays of the generator. Six nodes also overstate the last
step, because their rounds were 1.25 ms apart, and those of twelve are 2.75 ms apart.

A prototype, which was not kept, switched fixed intervals every 1.8 s within one such run, with rounds of 2.75 ms and a sleep of 5 ms in each WAL sync. These are medians of five samples.

| Variant | Server CPU per request, µs |
| --- | --- |
| Unchanged | 19.9 |
| Only writes, 8 ms | 19.0 |
| Only forwarded gets, 4 ms | 19.7, within the noise |
| Only pollers, 3 ms | 16.5 |
| Only peer frames, 6 ms | 17.2 |
| Only received Raft messages, 2 ms | 20.5 |
| The first three | 14.6 |
| The first four | 11.6 |
| All five | 12.1 |

Pacing the Raft messages gained nothing, and was dropped. The interval of gets was kept without a measured gain: read rounds take 4.2% of a real server, a third of that outside the pollers.

**Real servers will gain less.** A rehearsal node serves 50,000 requests/s, and spends 13-16% of its CPU in Go's scheduler. In profiles of four real servers with 150M keys, before these
changes, the scheduler had 2.4%. Their 4.46 cores went to:

| Work | Share |
| --- | --- |
| Merges and bases (see below) | 19.4% |
| Applying entries | 8.9% |
| Decoding and routing the requests of clients | 8.4% |
| Evaluating reads | 7.9% |
| Compressing and decompressing peer frames | 6.9% |
| Read rounds | 4.2% |
| Flushes | 4.0% |
| Socket reads and writes | 4.0% |
| Allocation, within all other work | 3.0% |

Allocation was a wrong guess. Received frames are 45% of the allocated bytes, but Raft entries alias them, and reusing them could save only a part of that 3%. It was not tried.

## The first bases after a load

Merges took five times the CPU of flushes in those profiles, although a base should cost about as much as the deltas before it. A load writes no base while its deltas are smaller than the
live table ([bulk-writes.md](bulk-writes.md)), and all cells with equal write rates pass that size together. About 35 s into the run, a server's disk usage grew by about 100 MB/s for 25 s, against
17 MB/s afterwards, and its machine used 6.5 cores against 5.9.

A cell that was filled after its last base now waits until its chain has between one and two times its live size, by a hash of its first key (ee938d0). That spreads the first bases over one ordinary
period between bases, at the price of longer chains for scans until then. In a test of 40 equal cells, all wrote their base in the same step of ten before, and at most a third do now. The gain on real servers is not measured.
The first version took the factor from the checksum of the oldest delta. Each merge of that delta drew it again, and 14 of the 40 cells still shared one step.

The main job is not slower with all four commits. Three nodes of 4 cores ran alternately on a dedicated machine, with 12M keys and 920,000 requests/s for 35 s, and without an error. The host took CPU time away in the first runs.

| | Server CPU, s | Write p99, ms | Read p99, ms | Steal time, s |
| --- | --- | --- | --- | --- |
| 7ed9b5b | 338, 349, 347 | 44.6, 23.9, 18.9 | 39.7, 19.7, 15.3 | 149, 28, 5 |
| ee938d0 | 341, 342, 345 | 23.2, 18.0, 17.4 | 18.5, 14.4, 13.8 | 53, 12, 3 |

## What failed

- A `sync.Pool` of calls was slower than allocating them in slabs. A call is taken on the poller's core and returned on a loop's, and
  moving its cache lines (215 ns each between core complexes) costs more than clearing new memory.
- A node-wide counter of admitted calls had the same cost, for one line. Bounds are now per link and per poller.
- Longer intervals (the last row at 800,000/s) raise the median and leave the p99 where it is. The tail has other causes; see
  [scheduling.md](scheduling.md).
