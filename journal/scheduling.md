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
They were chosen for the saturated rates. A node has three loops for every four cores, and one poller for every two.

## The collector's headroom

The live table is pointer-free, so its size adds little to marking. The frequency of collections is set by the
headroom: a quarter of the live heap, between 128 MiB and 1.25 GiB. The upper bound follows from the memory target, which allows a node
2 GiB beyond its data.

## What remains

At 920,000 requests/s a node allocates 160 MB/s, mostly Raft entries, peer frames and the library's messages. It collects about every
8 s, and with three nodes a third of all seconds have a collection somewhere. Those seconds have a p99 of about 50 ms: marking takes a
quarter of the processors, the nodes have only an eighth to spare, and the backlog then drains slowly. The other seconds have about 15 ms.

So the target of 10 ms needs two further things, neither of which was built:

- No allocation per entry. That means reference-counted entry and frame buffers, and a Raft core that does not allocate its messages.
- Less CPU per request, so that queues stay short. The profile is flat: system calls are about 30%, the Raft library 7%, and most of the
  rest is cache misses and copies.
