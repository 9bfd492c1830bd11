# Loops that pause while the collector marks

## Problem

With 36M keys and 1.84M requests/s, each of three four-core nodes collected every 40 s. The p99 of such a second was 55-120 ms, against 12-20 in most later seconds of that run.
[Earlier work](tail-causes.md#collections-with-released-threads) had not found why a concurrent collector stops requests for so long.

## Causes

These are from `perf` and an execution trace, with 4M keys, 1.6M requests/s and a forced collection in most seconds.

| Part of one collection | Time |
| --- | --- |
| Marking | 55 ms of CPU; 60% in large arrays, and 7% in 1,650 stacks. An idle node marks in 6-9 ms on four cores. |
| **Write barriers** | 63 ms of CPU, nearly all on the loops. That is about a third of each loop for as long as the marking lasts. |
| Sweeping | 14 ms of CPU |
| A loop or the WAL waits for a Go processor | Up to 13 and 25 ms. Two dedicated workers, flushes and a merge hold five of the seven. |

A loop that is 85% busy is therefore overloaded during the marking, and **a slower marking costs more**, since the barriers stay on. The roofline is 55 ms divided by four cores, or 14 ms.

## Options

Variants alternated each second, with one collection on one node in each. The commit "Keep the switches of the marking experiments as a patch" holds them.
A figure is the median write p99 of four or five such seconds, in ms. The machine was shared, so compare only within a column.

| Variant | 1.6M/s | 1.4M/s | 1.84M/s |
| --- | --- | --- | --- |
| No collection | 13 | | 18 |
| Released threads, as before | 31 | 15 | 37 |
| A timer of 100 µs that makes idle mark workers return to the scheduler | 42 | | |
| That timer, with confined threads | 32 | | |
| That timer, nine processors, and goroutines that hold three of them against idle workers | 57 | | |
| Flushes and merges pause | | 14 | |
| That, the timer and one dedicated worker; released, confined | | 20, 27 | |
| 64 replicated entries for each group in memory, instead of 1-2 s of them | | | 37 |
| That, and flushes and merges pause | | | 29 |
| **64 entries, and the loops pause** | | | **24** |
| 64 entries, and both pause | | | 23 |

With paused loops the marking took 11-21 ms instead of 22-47. The pause ends after 40 ms in any case, so a heap with many more pointers cannot stop a node.
Background work is not paused: it adds little, and may hold a lock that a read needs. Nodes with several spare CPUs were not measured, and do not pause.

Fewer entries lowered the live heap from about 370 to 300 MB, with no measured gain in latency. A group keeps 128.

## Allocations

We had hoped for 2 MB/s, which would make collections negligible. A node allocated 27-34 MB/s. The Raft library takes about 9, mostly to copy the entries of each replay, and its interface
offers no way around that. No other function exceeds 7%. Reused buffers for manifests, a sized buffer for cell states, and entry arrays that no longer shrink and grow in each second
leave 24 MB/s. They were not measured apart. [Later work](collections.md#allocations) avoids most of those copies.

## Other variants

Without collections, at 1.6M requests/s, these were within the noise of a write p50 of 3.6-4.4 ms: eleven processors, a client interval of 0.8 ms, wider windows for entries and peer frames,
and write results that are never held. Polling for 300 µs before a loop blocks gave 3.6 against 4.4 ms, and 6.7 against 6.9 at 1.84M/s, with the same p99. It is not kept, since a node would then
look busy to its own pinning.

## 36M keys

Two single runs on a shared machine, each right after its load, so both include the time that the job counts as warm-up. The second had a pause of at most 25 ms,
[migrating streams](stream-migration.md) and other changes of that day. **The target of 10 ms is still missed.**

| 1.84M requests/s | 7a56d92b | After |
| --- | --- | --- |
| Write p50, ms | 10.7 | 7.7 |
| p99 of all requests in the median one of the first 84 seconds, ms | 31 | 16 |
| The same in a second with a collection, outside the stall below | 55-120 | 27-51 |
| Write p99 of the run, ms | 133 | Infinite: 1.7% of the requests were refused |

The refusals came from one stall of 9 s, about 115 s after the start of the load. A second one refused 0.4% of a following run at 1.2M requests/s. In the first, the nodes became up to 60% idle,
and logged nothing. We suspect the disk that they shared with each other and with other work, but **did not trace it**. In the median second of that slower run, the write p99 was still 15 ms.
Flushes and merges saturate the spare CPU for seconds, and the WAL shares it with them.

| Work of one node at 1.84M requests/s | Cores |
| --- | --- |
| Apply | 0.54 |
| Sending to clients; to peers; receiving | 0.44; 0.22; 0.13 |
| Flushes; merges; scans | 0.43; 0.21; 0.02 |
| Evaluating reads; confirming them | 0.39; 0.12 |
| Proposals and Raft messages; the WAL | 0.28; 0.12 |
| Starting calls; forwarding and results | 0.26; 0.16 |
| Waiting and scheduling; other | 0.16; 0.14 |
| Idle | 0.39 |
