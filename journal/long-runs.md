# The tail of long runs

## Problem

At full length, the main job had a write p99 of 34 ms and a p99.9 of 68 ms, far above those of short runs. For half a minute the disk took 550-680 MB/s
instead of 210 ([scheduling.md](scheduling.md#the-disk)).

## Bases that freed nothing

A cell writes a base at the floor once its last base is old enough. A newly loaded cell has none, so its age counted from revision 0. One retention window
after the start of a load, every cell therefore wrote a base of its first deltas. That base could also end the cell's status as newly loaded, which spreads the next
one. The age of such a cell now counts from its first delta (cec02f7). This was found by reading the policy, and was not timed by itself.

## The collector

Without that burst, the worst seconds are those with a garbage collection. Marking takes 30-60 ms. The runtime runs mark workers on all processors that the loops leave
idle, and a trace showed that the loops hardly run meanwhile. Each time one yields or is preempted, it waits 2-6 ms for a processor.

At 700,000 requests/s a node allocated 16 MB/s. The state buffers, sorted runs and manifest copies of flushes took 3.8 MB/s of that, and are now reused (f77a905).
A node then allocated 12 MB/s at 920,000 requests/s, and collected every 100 s.

## One full run

This is fbb8042 with the [WAL thread](wal-writer.md), on a quiet 32-vCPU EPYC VM: three nodes of four cores, 36M keys, 96 cells, 920,000 requests/s, a warm-up of 60 s,
300 s of measurement and a retention of 2 minutes. It includes the new [loops](loops.md), to which much of the gain belongs. No request failed.

| | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| Writes | 4.1 | 10.03 | 16.9 |
| Reads | 2.7 | 7.5 | 13.3 |

| Seconds | p99 of all requests in each, ms |
| --- | --- |
| Most | 6-9 |
| The first 12, with the two large scans | 10-13 |
| The eight with a collection on one node | 10, 17, 23, 23, 23, 24, 32, 33 |

In windows of 15 s the disk took 212-293 MB/s. Flushes used 0.09-0.15 cores of a node, and merges and scans 0.08-0.37. The three nodes used at most about 31 GB of disk.

## Guesses that were wrong

| Guess | Finding |
| --- | --- |
| Background threads keep the loops from their CPUs | Of 620 ms that unpinned loops spent in long run queue waits, 25 were behind flushes, merges and scans, and 527 behind other foreground threads |
| Scans hold the cell's lock | They read immutable views. The loops waited for mutexes for 2 ms in 2 s |
| History files should bypass the page cache | With `fio`, a WAL write beside 300 MB/s of background writes took a median of 733 µs if those were direct, and 415 µs if not (one run each) |

## What remains

- The write p99 is at the target of 10 ms, without a margin.
- Below about 11 MB/s, only the runtime's timer of 2 minutes would start collections. The largest remaining source is the replay of entries into the Raft library.
- Merges are not subject to the throttle of background work. The windows with the most merges had a p99 about 2 ms above those with the fewest.
