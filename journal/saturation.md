# Saturated writes and reads

## Problem

A node with four cores has one consensus loop, and every node applies every put. That loop [limited](write-batching.md) `write-only.json` to about 800,000 puts/s
while more than a core was idle. Apply was 57% of the loop.

## Options

1. **A second consensus loop** takes the core of background work at every load, and [does not help the main job](loops.md#roles-and-pinning).
2. **An apply thread that runs independently of the loop** was not built. Ticks, checkpoints, splits and change feeds all use a cell on its loop without a lock.
3. **Fewer cache misses** (c6521bb). A saturated turn holds thousands of writes, so what was prefetched on their arrival has left the cache by their proposal. Proposals, long entries,
   results and the replies of peers now each prefetch a short distance ahead.
4. **A worker within the turn** (68b5a70). Cells in which no write awaits its result change nothing but their own state. The loop lists them, wakes a worker, applies the other cells, and then
   takes from the same list. The turn ends when both have finished, so no other code of the loop runs beside the worker.

The last two were kept. The loop may have to wait for a worker that the kernel has preempted, which could lengthen the tail at a moderate load. The threshold was therefore raised from 128 to 512 KiB
of committed entries in one turn (c8e56d0). That was a precaution, and the two values could not be told apart in measurements.

## Measurements

Three nodes had 4 cores each, 96 cells and 1M keys. **The machine was shared with test runs, and the data was on tmpfs,** so these figures compare CPU costs and are no capacities. Variants alternated, each with a new
cluster, 1 s of warm-up and 4 s of measurement. The flags were `--clients 240`, and `--in-flight` with 30,000 for writes and 60,000 for reads.

| `write-only.json`, thousands of puts/s | First series | Second series |
| --- | --- | --- |
| The former data path (16e7f56) | 689, 723 | 628 |
| One consensus loop (f5a4cf3, then dcf7d39) | 796, 773 | 712, 696 |
| With the prefetching | 853, 832 | |
| **Also with the worker** (128 KiB, then 512 KiB) | 1,022, 1,018 | 1,060, 920 |

A series at a load average of 180 gave 450 and 459 with both changes, and 379 and 426 without them.

Keeping the head of a key in registers (af09d66) finds its cell among 96 in 39-47 ns instead of 53-57. Prefetching the next slot of a cell's queues (1c13b26) was not measured by itself.
With all changes, `read-mostly.json` reached 3.98, 4.04, 3.45 and 2.08M operations/s, against 3.85, 3.33, 3.23 and 2.43M in the following runs without them. That is no certain gain.

The machine was too busy to compare the latency of the main job. At 920,000 requests/s, the best of eight runs had a write p99 of 17 ms with and without the changes, and the worst had over a second.

## What stops each load

These are profiles of one node's four CPUs, at 1c13b26 on the same machine.

| `write-only.json` at 874,000 puts/s | Cores |
| --- | --- |
| Flushes and merges | 0.84 |
| The consensus loop, half of which is apply | 0.81 |
| The client loops | 0.69 |
| Mapping new pages, as the history of a short run grows | 0.24 |
| The WAL | 0.22 |
| The apply worker | 0.21 |
| Other work | 0.29 |

That is 3.8 µs for each put, so four cores end near 1.06M puts/s however the work is divided. A rate of 1.7M would allow 2.4 µs.

In `read-mostly.json` the generator uses at most half of its 20 CPUs. The client loops spend 1.5 µs on an operation, so the six of a cluster end near 4M operations/s.

| Share of a client loop | Work |
| --- | --- |
| 35% | Evaluating reads and encoding their results; 11 points are the table's prefetching |
| 23% | Routing, admitting and starting calls |
| 13% | System calls |
| 9% | Forwarded writes and the results of writes |
| 7% | Decoding requests |
| 6% | Confirming reads |

More client loops would not reach 6M either. The 13% of writes and the background work take as much CPU again, which makes 3.1 µs for each operation where twelve cores would allow 2.

## Tests

A third of the simulation's random seeds divide every apply on their four-core nodes. The simulation has one thread, so there the loop takes all jobs itself. A unit test runs a real worker in virtual time.

`TestRandomFaults` of `./tests` also ran twice under the race detector, with a temporary threshold of one byte. The checker found no violation. The first run reported an older race, between the worker that loads a
copied checkpoint and a split that resets the same group's recovery state (fixed by b9f006a). The second reported none.
