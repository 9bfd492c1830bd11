# Replays

**Problem.** A feed that was 65 s behind read 10-15% of the write rate, at 60 µs a change, and fell further behind. The target is that a feed gains 2 s
each second at 60% load, whatever its lag.

Unless stated, three nodes of one core each serve 300,000 requests/s of `control-plane.json` (39,000 writes/s) in 96 cells. Their peak was 500,000 and 350,000 in two runs.
Other work overloaded the machine throughout: the write p99 *without* a feed varied from 38 to 470 ms. **Each figure is one run, and CPU times vary twofold.** The p99 of real processes
is only a rough guide.

```sh
make bench-replay KEYS=1000000 RATE=300000 CELLS=96 CPUS_PER_NODE=1 WARMUP=2 DURATION=15 SCENARIO_FLAGS="-lag 65s -filter changes"
go test ./internal/storage/history -run xxx -bench BenchmarkReplay -cpu 1
```

## The limit

A change has about 260 bytes. One pass over a cached delta costs about 0.06 µs for each change, and sorting and copying it twice about 0.4 µs. Decoding, merging the cells, encoding and the
socket cost 1.3 µs in the profile, as they do for a live feed. The limit of this pipeline is thus about 1.7 µs, or 600,000 changes/s on one core, of which the files are a quarter.
The target needs 117,000 changes/s, which is a fifth of a core.

## Five causes

Each hid the next. The first column of figures is the gain of `changes` beside the load, over the first 10 to 15 s; the others are of the idle cluster.

| Version | Gain, s/s | Changes/s | Server CPU for a change, µs |
| --- | --- | --- | --- |
| c0fa896b | -0.94 | 112,000-132,000 | 8.6-10 |
| 1. Runs share the memory, instead of evicting each other | -0.37 | 99,000-124,000 | 4.2-5.6 |
| 2. A pace of 3.5, at any lag | 2.29; 1.38 | 101,000-235,000 | 3.6-6.1 |
| Local pages of at least 64 KiB, and a buffer of 256 MiB instead of 1 GiB | 1.84 | 119,000-161,000 | 3.9-4.7 |
| 3. Packed lists of cuts | 1.60, or 2.7 after its first 5 s | 292,000-359,000 | 3.2-3.5 |
| 4. Paced reads at the priority of flushes | 1.95, or 2.6 after its first 3 s | 592,000-668,000 | 1.6-1.9 |

The last two idle figures ran the same code path, so their difference is the noise.

1. **The read-ahead thrashed.** It kept 32 MiB of runs, each of 1 or 2 MiB, and evicted the least recently used. A feed of 96 cells reads them in turn, so each run was gone before its
   second page. Every throttled page of 16 KiB then took a pass and a sort, 38% of the node's CPU.
2. **The throttle is below the write rate.** Its floor is 48 bytes for each request *of one node*, and a feed needs 3 × 34 bytes for each request *of the region*. A replay raises the
   p90 by more than the tolerated 20%, so the rate stays near that floor. Cheap reads alone did not help.
3. **Cuts.** An idle `changes` was a third as fast as `watch`, on idle processors. A cut message repeats the bounds of each range, and a root replica charges 10 ns for each byte to a budget
   of a tenth of a core. Without that budget the rate was 285,000. A feed of at least a quarter of the cells now gets packed cuts, which needs a feature level.
4. **Priority.** A busy node's event loop always runs, so the workers for scans get a tenth of the core. The first passes over 96 files took 5 s.
5. **All first pages at once.** With a lag of 7 minutes and a starved machine, the feed failed as `UNAVAILABLE`. The throttle charges a page and not its pass, so it admitted all 96, and the last waited
   for a worker for over 2 s. At most eight are now in progress, and the others wait where they count as queued (`TestReplayOfManyCellsOnSlowNodeDoesNotFail`).

## Result

| Load; feed; lag | Version | Gain, s/s | Write p99 before; meanwhile, ms | Writes/s before; meanwhile |
| --- | --- | --- | --- | --- |
| 60%; `changes`; 70-75 s | c0fa896b | -0.94 | 47; 119 | Unchanged |
| | New | 2.47 | 57; 182 | Unchanged |
| 60%; `watch`; 95 s | c0fa896b | -0.95 | 47; 97 | Unchanged |
| | New, ordered | 2.42 | 57; 102 | Unchanged |
| 60%; `watch` of a narrow prefix; 70 s | New | 179 | 50; 58 | Unchanged |
| 30%; `changes`; 305 s | New | 2.17, or 2.5 after its first 2 s | 28; 83 | Unchanged |
| Saturated; `changes`; 50 s | c0fa896b | -0.97 | 55; 132 | 62,500; 44,000 |
| | New | 1.44 | 115; 188 | 64,600; 46,800 |

On the idle cluster, a change cost 3.7 µs at a lag of 343 s and 2.5 µs at 203 s, and 2.9 and 2.5 µs at 116 and 87 s. The older half runs first, so it includes the growth of the heap and the end of the throttle.
A lag of 30 minutes was not run on a cluster.

**The p99 misses its target.** On a node of one core, a wide replay doubles or triples it, as the old replay did while it fell behind. The windows include the start, when the node passes over a file of each cell and maps
up to 256 MiB. The steady state was not measured apart, nor a node with spare cores.

## Revision order from files in key order

`BenchmarkReplay` reads an uncompressed delta of 16 MiB in pages of 64 KiB. The ranges cover two runs.

| Memory for the cell | CPU for a change, µs |
| --- | --- |
| None, so a pass for each page | 14.7-15.2 |
| 1 MiB | 1.3-1.5 |
| 4 MiB | 0.65-0.85 |
| A whole delta, the newest of 30 | 0.52-0.58 |
| The same, 29 deltas earlier | 0.42-0.46 |

| Option | Verdict |
| --- | --- |
| **Sort a run in memory, and shorten the longest runs at the limit** | No new format. A run is freed as it is read, so 256 MiB give 32 cells one pass each, and 96 cells three. |
| A second copy of each delta, by revision | Reasoned. It doubles the 8.6 TB of the design load, and the cost of each flush, to save at most 0.4 of 1.7 µs. |
| Deltas in slices by revision | Reasoned. Each scan and point read would merge 16 times as many sources. |
| An index by revision, stored or built | Reasoned. Checksums, compression and key prefixes cover blocks of 15 KiB, so each change would decode a block, at 4 µs or more. |
| Spill each sorted run to a temporary file | Reasoned. One pass for any number of cells, but a replay would write 3.5 times the write rate to the disk of the WAL, and need space and a fallback. It would pay above about 500 replayed cells on one node. |
| A buffer of 1 GiB | The node's resident size rose from 1.7 to 2.9 GB in the idle replays. Even at 256 MiB, mapping new heap pages took 18% of the first 8 s. |

The versions that a cell has absorbed in a merge use the same buffer. Each page used to read and sort all of them.

## The pace

`TestFlowControlOfOverdueReplays` simulates two watches of one cell at 70% load, on nodes that their links limit. The write p99 without them is 9.9 ms.

| Pace | History read in 4 s | Write p99, ms |
| --- | --- | --- |
| 3.5 | 12.0 and 12.7 s | 17.3, which fails the test's limit of 1.5 times |
| **2 up to a lag of 10 s, rising to 3.5 at 25 s** | 7.0 s, from a lag of 9 s | 12.6 |

A feed that is far behind thus does raise the p99 of a node without spare capacity, here by three quarters. It sends 3.5 times the writes, and no scheduling removes that. A short lag ends soon anyway.
A pace that falls with the latency was not built: on nodes of one core it would be at its minimum whenever a replay runs.

An overdue read without a free slot used to join the throttle's queue, where it stalled its whole feed for up to 750 ms. It now waits for the slot. A cursor could also be 10 s ahead of its pace, so a feed
from revision 0 had none for its first 10 s. That is now 2 s.

## Other shapes

The gains include the start, which takes 1 to 3 s. These runs precede the fifth fix.

| Shape | Gain, s/s | Idle: changes/s; µs |
| --- | --- | --- |
| One cell at 200,000 requests/s | 2.27 | 507,000-719,000; 1.3-2.2 |
| Six nodes on six cores at 180,000 requests/s, so half of the cells are remote: `changes`; `watch` | 2.03; 2.04 | 537,000-801,000; 3.9-5.6, over all nodes |
| 500 values of 32 KiB a second, 12 cells | 2.27 | 5,600-8,900, or 180-290 MB/s |
| An etcd watch with previous rows, 30 s behind 7,500 puts/s | 6.0 | |

An etcd watch reads events that its namespace keeps in memory by revision, and has no throttle, so it needed no change. During its 5 s, the puts, which shared the client and its core, fell to 4,000/s.

**Previous rows.** Each change took a point read, which opened its files again: 46-89 µs, and a gain of -0.89 for the one cell. A page now reads its keys in sorted batches, at the position where it starts.
That still decodes about one block for each change: 18-24 µs in `BenchmarkReplay`, whose chain has 30 deltas, and 8.6-8.9 µs on the idle cluster of 96 cells. Beside 30% load, that watch needed 9 s to start,
and then gained about 1.3 s/s. Such a watch misses the target at high write rates. Joining the chain to the pass of a run would make it sequential,
but a base of 512 MiB would then delay the first page of each delta by about 200 ms.

## An independent test

64 writers recorded each put and delete with its acknowledged revision. Consumers replayed random ranges from random earlier positions with `changes`, `watch`, an ordered watch and `with_previous`, and resumed
from their tokens at random. Each change was compared with that record, for its value, its previous row, its order and the writes before it. An etcd watch had to return each revision once.
Each row is a run of 1 to 3 minutes on real processes with splits and merges, mostly with deltas of 128 to 512 KiB. **None had a violation.** With a planted gap in `copyPage`, a run of 20 s had 8,332.

| Conditions | Checked changes, millions |
| --- | --- |
| Kills and pauses | 3.0 |
| The same with the race detector, which reported nothing | 0.8 |
| The same with six nodes, whose moves left replicas without their older history | 1.7 |
| The same with a retention of 20 s. No feed expired within it. | 3.5 |
| The same with transactions across cells, and starts at revision 0 | 2.6 |
| Such transactions with values of up to 900 KB | 0.2 |
| Four emptied disks, and copies at 1 MiB/s | 2.6 |
| Seven overwrites of 8 bytes in the files of cells. Three paused some writes for 1.6 s. | 2.1 |
| 200 consumers, and a memory budget of 128 MiB | 10.2 |
| 40 consumers, values of up to 900 KB, deltas of 16 MiB, and a budget of 256 MiB | 0.4 |
| An upgrade from 0.5, a rollback, a second upgrade and its finalization | 2.7 |

With those 40 consumers, the resident size peaked at 484 to 593 MiB in two runs, against a limit of 512 MiB for the process. Release 0.5 reached 592 to 629 MiB in one. About 36 MiB of each is the executable.
In one heap profile, 67 MiB were buffers of `slices.Grow`, probably those of `runCollectorPool`, which the limit of the replay buffer does not cover.
