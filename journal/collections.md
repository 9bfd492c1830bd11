# Fewer and shorter garbage collections

## Problem

A node of the main job allocated 24 MB/s, and each collection [paused its loops](paused-marking.md) for 11-21 ms. With [one of three nodes down](bypassed-nodes.md#a-killed-node-and-a-rolling-restart),
the others collected every five seconds. **Collections are now rarer, but they are still in the p99.9, and the loops still pause.**

All runs had three nodes of four cores and 192 cells, on a busy machine. The generator had only eight CPUs, so its send delay had a p99 of 7-14 ms at 1.84M requests/s.

## The generator

The worst second of the first run, with a p99 of 139 ms, had a collection of the *generator*. It marked for 124 ms. Every pooled request had come to own a value buffer, although 87% are reads,
and lists and the outage tracker made garbage: 11 MB/s in all at 1.1M requests/s.

Values and lists now have pools of their own. The first collection waits until the heap has grown by its huge pages, up to 2 GiB. That needs a memory limit, because with any GC percentage the runtime also collects every two minutes.
No generator collected in the later runs, the longest of which took 53 s. The scenarios of `tests/benchmarks` have the pools, but their own heap settings.

## A node that is down

The retained Raft logs were 55 of the 83 MB/s that a survivor allocated: 40 for the data, and 15 for growing arrays of entries. Each entry is a pointer, so the marking grew with the log.

Beyond 768 applied entries, a log now copies its oldest ones to pages of the arena. Reading them builds entries that point into those pages. Two designs were rejected without a measurement:

- Chunks outside the heap need no copy, but leave the pointers, and a restarted replica keeps the data of its predecessor.
- Copying the data out on a read is simpler. But the library reads up to 16 MiB for each group at once when a follower returns.

Entries with a mean size above 4 KiB stay on the heap, as before.

Three alternating pairs had 3M keys and 1.1M requests/s for 30 s, and a node was killed in the second or third. d5fcdd71 has all changes of this page, and those to history files of that day. No request failed.

| | 917e9216 | d5fcdd71 |
| --- | --- | --- |
| Collections of each survivor | 5-7 | 1-2 |
| Longest marking, ms | 224, 159, 276 | 14, 10, 17 |
| Write p99, ms | 41, 52, 43 | 22, 15, 16 |
| Write p99.9, ms | 98, 134, 93 | 71, 37, 30 |
| Read p99, ms | 29, 45, 32 | 14, 10, 10 |
| Steal, CPU seconds | 12, 10, 5 | 30, 10, 13 |

**The return of the node is still slow.** It returned after 10 s at 900,000 requests/s. The worst second of the catch-up had a p99 of 47-491 ms in six runs of d5fcdd71, 26-180 in five of earlier builds with the archive, and 45 in one without it.
The machine's own noise varied too much to tell whether the builds differ. The returning node allocated about 400 MB/s, and marked for 40 ms without a pause. Its allocations were not profiled.

## Allocations

| Change | MB/s before; after | Measured at |
| --- | --- | --- |
| Base records use the chunks of the log | 2.4; 0.2-0.4 | 1.84M requests/s |
| A list decodes into its result buffer, without iterators | 0.9; 0 | The same |
| Rules are resolved on the stack | 0.55; 0 | The same |
| A replay starts one entry earlier | 4.7; 0.6 | The same, in a run with disk stalls. With 12 cells, about 60% of the copies disappeared. |
| One heap slab for each class | 0.3; **1.4** | 1.1M requests/s |

We had thought that the interface of the Raft library forces it to copy each replay. It copies entries that continue its log, but adopts a slice that replaces the end. A replay therefore repeats the last entry, if that is uncommitted.

With a node down, a survivor now allocates 14 MB/s, and no function over a tenth. The library still takes about 2.5 MB/s for the messages of heartbeats and replays, and cuts take 1.5.
There is no clean total for the main job: its last profile had disk stalls, which grow the pools of calls, chunks and WAL batches, and showed 29 MB/s.

## Marking

A patched runtime timed the scan of each large object by its type. The table has one collection before and one after, with 6M keys.

| Type | Pointers before; after | CPU time, ms |
| --- | --- | --- |
| Arrays of byte slices, mostly the heap slabs of tables | 57,000; 15,000 | 11.4; 0.9 |
| Raft entries | 44,000; 32,000 | 5.1; 1.9 |
| Calls and their operations | 22,000; 70,000 | 4.8; 2.5 |

Only the first row was changed, so the others show the noise. Each size class kept all its slabs of doubling sizes. It now has one, or only pages.

## Memory

The headroom is at most 1 GiB instead of 1.25. In one pair of runs with 14M keys and 800,000 requests/s, two nodes peaked at 6,590 and 6,600 MiB, against 6,718 and 6,785 with release 0.3.
At 1.84M requests/s they reached 6,647. **36M keys were not measured.** The heap is now mapped ahead from 4 MB/s on, since a busy node can fall below the earlier 16.

## What failed

| Variant | Result |
| --- | --- |
| Four Go processors instead of seven during the pause | The median of 24 pauses was 16 ms, against 13 in 25 that alternated with them. |
| No pause | Collections that a profile forced, with confined threads, marked for 25-104 ms instead of 12-21. The write barriers cost as much as before, so the pause stays. |
| Slabs that shrink only when two thirds are empty, and small result buckets sized by their predecessor | The memory of a replica then depends on its history, and exceeded that of the reference cell in seed 22 of the simulation. Both were removed together. |
| Result buckets sized by three earlier seconds | No clear gain. |

## The live table

Its speed was not changed. With 6M keys, prefetching for lookups takes 4.5% of a node's CPU time, the lookups 1.7%, puts 1.5% and lists 0.9%. We estimate that a location in the hash slot would save under 2%.
