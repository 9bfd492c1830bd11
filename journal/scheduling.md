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

## What remains

- **Steal.** Tail latency follows the time for which the hypervisor keeps the CPUs waiting. Across 4 s runs of one build, the write p99 was
  17-30 ms with up to 0.1 CPUs of steal and 22-46 ms with 0.4-1.2. In runs of a later build with 9 or more, the rate was mostly not served.
- **Garbage collection.** At 920,000 requests/s a node allocates 113 MB/s: 42 for entries and frames, 32 in the Raft library, and 17 for
  forwarded calls. Marking about 100,000 objects takes 50-80 ms of CPU on two of the four cores.
- **Thread wake-ups.** A forwarded write wakes about ten threads, on cores that are 80% busy. Pollers and loops that read the peer sockets
  themselves would halve that. It needs a connection per loop, and was not built.
