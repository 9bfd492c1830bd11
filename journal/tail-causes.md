# What the slowest requests of the main job wait for

## Problem

At 1.84M requests/s on three nodes of four cores, the p99 was 26-56 ms against a target of 10. **The target is still missed.**

## Method

A temporary build logged each turn, WAL write and blocking wait, and a sample of requests in the nodes and the generator. The commit "Keep the event log and the switches of the
tail experiments as a patch" holds most of it. Variants alternated every 0.5 or 1 s within one run, with 192 cells and 3M or 6M keys. A figure is the median over a variant's periods
of the p50 / p99, in ms, and so excludes garbage collections. The machine was shared, and the generator's own delay had a p99 of 2.5-10 ms. Compare only within a row.

## Attribution

Each sampled write was assigned to the first of these events that overlapped it, on any node. The figures are percentages of the slowest 1%, and in brackets of all writes. One run each.

| Event | 1.4M/s | 1.84M/s |
| --- | --- | --- |
| Garbage collection, and 50 ms after it | 90 (3) | 59 (2) |
| A loop off its CPU for 1.5 ms of one turn | 6 (4) | 28 (20) |
| A WAL append above 3.5 ms | 1 (22) | 9 (31) |
| A send delay above 2 ms | 1 (4) | 1 (13) |

- **Collections.** Marking takes 50-90 ms on the spare CPU. The WAL goroutine then waits 10-20 ms to start, and turns take 20-30 ms. A node allocates 21 MB/s, at most 13% of it in one function.
- **Released threads.** One busy sample of the spare CPU ended the [confinement](equal-loops.md#confining-the-other-threads). Released, the consensus loop is off its CPU for 11% of the time, against 2%.
- **The apply worker** shares the spare CPU, and the consensus loop waited for it for 4-8% of its time.
- **The tick** took 1.1-2.3 ms on all nodes at once. The median write rose by 1.5-1.9 ms, and needed 20 ms to recover.
- **Small:** waits for cell locks take 1% of a loop, and the yields of pinned loops 2%. The runtime's monitor thread wakes 300-3,300 times a second.

## Changes

| Change | Writes before; after | Reads before; after | Note |
| --- | --- | --- | --- |
| Confinement survives 3 s of saturating background work | 14.8 / 36; 10.3 / 31 | 7.9 / 31; 5.2 / 27 | These are the two states, forced. The gain of the policy is a part of that. |
| Client loops share the apply from 32 KiB | 9.6 / 25; 8.4 / 20 | 5.1 / 20; 5.3 / 17 | 16 KiB was worse: 9.2 / 25. Saturated write-only: 45 / 92; 45 / 104. |
| The client interval starts at a tenth of a loop in sockets | 8.4 / 20; 7.6 / 19 | 5.3 / 17; 4.7 / 14 | It rises from 0 to 1.2 ms. An earlier run without the previous row had no gain: 9.8 / 26; 10.5 / 24. |
| Tick slices, and spinning before a loop blocks | 10.9 / 24; 9.8 / 26 | 5.3 / 18; 4.8 / 20 | Not timed apart. The median no longer depends on the phase of the tick, and the wait for the worker halved. |
| One computing TLS handshake on four cores | 4.3 / 21; 4.1 / 15 | 1.8 / 14; 1.8 / 10 | 700,000 requests/s, and 192 handshakes per node in each second. A burst takes 0.3-0.5 s instead of 0.25. |

The repeated bursts kept the threads released for much of that run, so it did not reproduce the 119-139 ms of a single burst.

## All together

Three alternating runs on a second machine, with 6M keys: 24 s of the main job, then 5 s at half the rate with one client per connection. These are whole runs, collections included, and no request failed.
The second build also had the other changes of those days, and the larger headroom that was then reverted. **The medians fell by a fifth, the p99 did not, and the p99.9 rose.**

| p50 / p99 / p99.9, ms | 45c1d588 | After |
| --- | --- | --- |
| Writes | 13.9 / 44 / 61, 13.1 / 58 / 89, 18.1 / 55 / 94 | 11.5 / 62 / 112, 9.8 / 37 / 70, 13.9 / 54 / 146 |
| Reads | 8.2 / 35 / 54, 7.8 / 54 / 83, 9.0 / 44 / 90 | 7.3 / 52 / 106, 6.5 / 29 / 68, 9.2 / 48 / 145 |
| Write p99, one client per connection | 51, 47, 54 | 46, 46, 66 |

## Collections with released threads

Longer confinement put more collections on the spare CPU. A confined node now starts each collection itself, at 85% of the headroom, and releases its threads until that ends.
Three alternating runs of 30 s on the second machine differ only in this change. The second column is the final state.

| p50 / p99 / p99.9, ms | Confined | Released |
| --- | --- | --- |
| Writes | 13.8 / 140 / 211, 13.0 / 43 / 97, 14.2 / 65 / 86 | 12.6 / 46 / 96, 11.5 / 44 / 69, 10.1 / 30 / 62 |
| Reads | 9.5 / 116 / 186, 9.3 / 37 / 96, 9.3 / 49 / 75 | 8.8 / 36 / 87, 8.2 / 34 / 64, 6.9 / 26 / 60 |
| Marking in the last collection of each node | 50-128 | 37-60 |

## What failed

| Variant | Result |
| --- | --- |
| No yields, by incrementing the runtime's scheduler tick through an unsafe pointer | The median write changed by -0.9 to +0.2 ms in four runs. That does not justify a dependence on the runtime's layout. |
| The WAL on an event loop | Its wake-up p99 fell from 0.6 to 0.3 ms. Writes: 7.6 / 19; 7.9 / 17. |
| Nice 19, slices of 3 ms or `SCHED_BATCH` for background threads | The same median. They already yield every 100 µs; without that, the p99 of the WAL doubles. |
| Headroom for 60 s of allocations instead of 10 | Half as many collections, but one took 106 ms, and requests up to 150 ms. A node with 36M keys is at the bound of 1.25 GiB anyway. Reverted. |
| 12 or 14 Go processors | No gain. |
| Raft entries compacted after 0.1 s instead of 1 s | Marking took as long. We had expected those entries to dominate it. |
| Loops that keep their processor in `epoll_wait`; released threads | With a collection every 0.5 s on one node, the write p99 was 27-47 ms in all combinations, against 37. Released threads halve the duration of marking. |
| One or four uncommitted entries; results that are never held; a least duration of turns | Within the noise. |

## One client per connection, and saturated reads

Neither has improved. At 920,000 requests/s with one client per connection, writes took 12.4 / 37 and 17.6 / 55 ms in two runs. Sockets take 44% of three client loops, and the overflow loop takes CPU time from the other two.
A fixed interval of 3 ms gave 12.3 / 30 in the first run, but a damped controller only 18.1 / 49 in the second. Confining the other threads to the spare and the consensus CPU gave 15.2 / 47;
that was not tried on the main job, and is not kept.

`read-mostly.json` saturated at 4.05M requests/s, against a target of 6M. The CPUs of the client loops spend 24% on evaluating reads, 21% on starting calls, 18% on sockets and 14% on other threads.
No function exceeds 5% by itself. The cost of a read was not changed.
