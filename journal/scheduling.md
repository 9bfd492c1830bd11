# Scheduling and garbage collection: the tail of the main job

## Problem

With CPU to spare, the median of the main job was about 6 ms and its p99 30 to 70 ms. Per-second percentiles, profiles and the collector's log
showed three causes.

1. **Background work.** Flushes, merges and scans are CPU-bound goroutines. Go has no priorities, preempts after 10 ms, and polls the
   network only while a processor is idle. With four processors, two such goroutines delay every event loop and peer socket.
2. **Bursts of checkpoints.** When the WAL reached its target, all 96 cells checkpointed at once.
3. **Garbage collection.** Marking took 85 to 130 ms, most of it for the Raft entries that each group kept in memory until its next
   checkpoint.

## Options

Single runs on an otherwise idle 32-core machine: 9M keys, three nodes of 4 cores, 800,000 requests/s unless stated.
[pacing.md](pacing.md#what-else-cuts-the-cost-per-entry-and-per-operation) has repeated runs of each commit.

| Option | Result | Kept |
| --- | --- | --- |
| Defaults of the Go runtime | Write p99 54 ms | |
| Event loops locked to their threads | p99 26 ms, but p50 9.1 ms: each wake-up becomes a thread handoff | No |
| Six processors on four cores, and background threads at nice 10 | p99 20 ms, p50 6.4 ms | Yes |
| Kernel time slices of 100 µs for all threads | No difference | No |
| A sleep before each scan page | Halves the scan rate of an idle cluster ([wide-timing.md](wide-timing.md)) | No |
| Compact the in-memory log ahead of the checkpoint | Marking takes about 30 ms | Yes |
| Spread the checkpoints that release the WAL | Removes the bursts | Yes |

The extra processors let the kernel, which has priorities, choose between a background thread and an event loop. Flushes get nice 5
instead of 10, because the WAL cannot be truncated without them.

## How many loops and pollers

| Loops, pollers | read-mostly, saturated | write-only, saturated | One client per connection, p50 at 460,000/s |
| --- | --- | --- | --- |
| 2, 1 | 1.83M/s | 484K/s | 12.1 ms |
| 2, 2 | 1.92M/s | | 8.1 ms |
| 3, 2 | 2.15M/s | 561K/s | |

Three loops did not help the main job (p99 29 ms against 20 ms, within the noise of single runs), and more loops mean smaller batches.
They were chosen for the saturated rates. Since [reads left the loops](read-path.md), a node has one loop and one poller for every two cores.

## The collector's headroom

The live table is pointer-free, so its size adds little to marking. The frequency of collections is set by the
headroom: a quarter of the live heap, between 128 MiB and 1.25 GiB. The upper bound follows from the memory target, which allows a node
2 GiB beyond its data.

## Huge pages for the heap

SIGKILL cost as long an outage as a silent failure. The kernel frees the pages of a process before it closes its sockets: with 1.7 GB, of
which 0.7 GB were small pages of the Go heap, a peer saw the close after 188-219 ms. The runtime has no setting for huge pages, but it
reuses its lowest addresses first. A node therefore allocates 2 GiB at its start, advises huge pages for them and frees them. Large arena
chunks moved out of the heap, or they would have filled that range.

| | Small pages | Huge pages |
| --- | --- | --- |
| Close after SIGKILL, on a busy machine | 200, 188, 219 ms | 30, 19, 23 ms |
| Write outage at 640,000 requests/s (with the changes to the read path) | 208, 285, 249 ms | 110, 91, 66 ms |

The close should still take longer with more memory; it was not measured with 36M keys. A second process that shares the address space would make it
independent of the size, and was not built. [read-path.md](read-path.md#the-gain-of-each-change) has the effect on the main job.

## Attributing the tail

A temporary build logged each slow request, and each poller round, loop batch, fsync and collection above 2.5 ms. Kernel traces gave run queues and block requests.
These are single runs at 920,000 requests/s with 3-6M keys.

| Finding | Evidence |
| --- | --- |
| Of the 15% of writes above 10 ms, 5.5 points met a slow fsync, 4.0 a slow poller round, 2.2 a collection and 2.2 a slow loop | With 0.7 CPUs of steal |
| A slow fsync is mostly the run queue | The disk took a median of 84 µs for the write and 59 µs for the flush; the call took a mean of 620 µs |
| Threads wait behind each other | 14,000 wake-ups/s per node wait 2.2 s/s in total, a third of it while another core of the node is idle |
| Loops stop while the heap grows | 13 batches/s per node took over 8 ms. With the heap mapped ahead, 0.1 did |
| Background writes delay the WAL | A flush of the disk took 60 µs after small writes, and 277 µs after one of 1-2 MiB, which itself took 560 µs |

The first comparisons of scheduling variants were worthless. They raised `GOGC` to exclude collections, which made the heap grow, and so measured page faults.

| Variant, switched every second within a run | Result | Kept |
| --- | --- | --- |
| Headroom of 10 s of allocation, mapped ahead (31b81a0) | A collection every 9 s instead of every 4 s with 6M keys | Yes |
| Time slices of 100 µs, and yields in background work (31b81a0) | Mean fsync 434 against 511 µs; with a collection in each second, write p99 14.7 against 19.3 ms. Only the slices were switched; the yields have no gain of their own above the noise | Yes |
| Pollers sleep in the kernel (c4a6cd6) | 0.04-0.12 cores less in five of six runs | Yes |
| Pollers yield too | Their rounds grow by a third, and the read p99 by 1-13 ms | No |
| Pollers pinned, or with long slices | No gain, and longer stalls during collections | No |
| 4, 5 or 6 processors instead of 7 | No gain | No |
| Write interval of 1 ms; client interval of 0.5 ms | 0.1-0.15 and 0.05 cores more, and at most 0.3 ms less at the median | No |
| Write batches aligned across nodes; delayed TCP acknowledgements | Within the noise | No |

Together (up to c3124c4, with 3M keys, alternating), they changed the write p99 from 30, 14 and 18 ms to 23, 15 and 14, and the read p99 from 25, 11 and 14 to 17, 10 and 10.
With one client per connection the p99 is now 17-21 ms, against 15-17 at 7138960 on another day; the two did not alternate.

## The disk

Removing a file of 128 MiB from ext4 with `discard` stopped a concurrent fsync for 30, 28 and 38 ms. Truncating it in steps of 2 MiB first gave 8, 10 and 11 ms, on a busy machine.

| Commit | Change | Result |
| --- | --- | --- |
| d78b4b1 | Write back each 256 KiB, after waiting for the previous step | Flush workers were busy all the time in write-only.json |
| 2805e7e | 4 MiB in flight per file; free in steps, up to a backlog of 512 MiB | A mistake. The full main job had a p99 of 200-300 ms in its first 3-16 s, and a write p99 of 189, 94 and 46 ms |
| 0fd3bfe | 1 MiB in flight, and one step for large files; a backlog up to the available space | Those seconds have 20-50 ms, and the write p99 is 34 ms (one run) |

The two parts of the last change were not timed separately. 7138960 had a write p99 of 17, 26 and 50 ms, so **the full job shows no gain**. Since then, loads
no longer write bases, which probably moves that work to the start of the measured time; the files of that burst were not listed.

Commit a6579b6 spread those bases, by letting each cell's files exceed its live size by a pseudorandom 0 to 49%. With 9M keys and 20 s, alternated, the write p99 was
28.7, 19.2 and 18.8 ms with it and 24.6, 20.0 and 20.3 without. One full run of each then filled the disk of another machine, so neither gives a p99:

| Commit | Free at the start | Writes refused | Steal, CPU seconds | Note |
| --- | --- | --- | --- | --- |
| a6579b6, spread | About 52 GB | 259,750, in the last 5 s | 13 | The write p99 was 29.7 ms although 0.7% counted as infinite |
| d26a057, reverted | 56 GB | 1,192,311 | 621 | Usage peaked twice, 3 minutes apart |

The revert rested on a wrong guess: that the spreading had filled the disk. It stays, because no gain is shown, but the first row deserves a repetition on a larger disk.
Whether postponing the bases of a load raised the peak usage was not measured.

## Runs on a busy host

Single runs of 2805e7e, with the commands of the scenarios in docs/performance.md. Steal is in CPU seconds. No answer was wrong.

| Scenario | Steal | Result |
| --- | --- | --- |
| One client per connection | 320; 249; 50 | Most requests timed out; the same; write p99 40 ms |
| Hot key | 397; 62; 83 | Most requests timed out, and cells lost their leaders; write p99 of other cells 10.5 ms; 21 ms |
| SIGKILL | 172; 99 | Outage 481 ms, without recovery of the p99; 90 ms |
| Silent failure | 236; 103 | Outage 2,567 ms, with a p99 of 2.6 s before the fault; 356 ms |
| Graceful restart | 70; 102 | No failed request; worst second 950 ms; 1,507 ms |

## What remains

- **A burst of writes, probably bases.** From 38 s after a load of 36M keys, the disk takes 550-680 MB/s instead of 210 for 36 s. Spreading those merges over minutes is the next step.
- **Garbage collection.** Marking 100,000-160,000 objects takes 30-55 ms on two cores, every 9 s on each node, and sets the p99.9. A node allocates 140 MB/s, 60 of them in the Raft library.
- **The base path.** Without either, the write p99 is 11-13 ms, and 10 ms at less than half the load. Batching intervals add up to 4.5 ms, a bare fsync has a p99 of 2.7-3.4 ms,
  and a bare timer is 1.1-1.6 ms late. Shorter intervals cost more CPU than they save time, so only fewer wake-ups would help.
- **Thread wake-ups.** The scheduler takes 6.5% of the cores. Loops that read the peer sockets themselves might halve that, but a long batch would then delay
  pings and cause elections. It was not built.
- **Steal.** With 2.8 CPUs of it, the median write takes 8.6 ms instead of 5.8.
