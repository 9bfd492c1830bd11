# Batching writes by backlog

## Problem

A busy event loop took writes every 2 ms, and a commit notice waited up to 3 ms for another message ([pacing.md](pacing.md)). With an fsync whose p99 is 3 ms, that
left almost nothing of a target of 10 ms.

## The path now

A client loop passes the writes of one turn to a consensus loop through a queue with two reused buffers, and the results of one turn return in the same way. A cell proposes
at the end of the turn, unless it has two uncommitted entries. The loop then sends all messages, commit notices included, submits its WAL append, and applies.
Only the root holds output, until its own next proposal. No step has a timer.

## Variants

All ran in turn on one cluster of a dedicated machine: three pinned nodes of 4 cores and 3M keys, at about 3ec955f with temporary switches. Each run had 2 s of warm-up
and 5 s of measurement, which is too short for the effects of garbage collections and bases. The table has the runs without steal time, as write p50 / p99 in ms. Each row changes one thing in the first.

| Variant | 96 cells, 920,000 requests/s | Thousands of entries/s | 192 cells, 1,840,000 requests/s |
| --- | --- | --- | --- |
| A window of 2 entries; the apply of followers spread over turns | 3.7 / 7.2 | 73 | 15 / 37; 17 / 61 |
| **Each entry applied in the turn of its commit (chosen)** | 3.5 / 7.6; 4.0 / 8.5 | 76; 71 | 15 / 27; 19 / 46 |
| A window of 1 | 3.7 / 8.5 | 57 | 15 / 29 |
| No window | 3.5 / 7.9; 3.4 / 6.4 | 88; 90 | |
| Proposals wait for the loop's running fsync | 4.0 / 7.9; 3.6 / 8.2 | 58; 67 | |
| Commit notices wait for the loop's running fsync | 3.6 / 6.8 | 74 | |

Two runs of one variant differ as much as the variants do, and all used 9.0 to 9.4 cores at the first load. While the host withheld 3 to 7 CPUs, the p99 at that load was 22 to 56 ms,
and over 100 ms in two runs with a window of 1 whose generator also stalled. Once [an entry is cheap](append-path.md), the policy hardly matters, so the last two variants were not kept.

- **The window stays** because it raises goodput under overload. In `TestFlowControlUnderOverload`, with values of 128 bytes at twice the capacity, a cluster served 8,281 puts/s with
  it, and 8,038 without it a few commits earlier. Two entries let a write start while another is in flight, so a light load does not wait.
- **Spreading apply** (3ec955f, removed by 820c824) seemed a clear gain on a busy machine, where a prototype cut the median write from 9.9 and 16.6 ms to 7.1 and 7.8 ms. A write passes five
  turns of consensus loops, and each may wait for a long apply. On the dedicated machine it gained nothing at the second load, and the read p99 was 29 and 57 ms against 21 and 35.

## Where a write's time goes

One in 32 writes was timed on its leader, in the better run of the chosen variant at each load. Times are p50 / p99 in ms.

| Step | 920,000 requests/s | 1,840,000 requests/s |
| --- | --- | --- |
| From the client loop to the consensus loop | 0.1 / 0.6 | 0.8 / 3.3 |
| Until its entry is proposed | 0.0 / 1.3 | 0.2 / 3.6 |
| Until it is applied | 1.1 / 2.6 | 4.5 / 9.0 |
| Within that, a WAL append until its loop sees the completion | 0.7 / 2.6 | 2.0 / 5.9 |
| Back to the client loop | 0.1 / 0.6 | 1.1 / 3.8 |
| The whole write, with the generator, the client and forwarding | 3.5 / 7.6 | 14.8 / 27.4 |
| A whole read | 2.2 / 5.5 | 9.4 / 20.5 |

## What stops the second load

Every step there grows, including the two that only wait for the next turn of a loop. On a shared machine, 237,000 writes/s kept the consensus loop 83% busy:

| Work | Share of one core |
| --- | --- |
| Apply, with its prefetching | 55% |
| Building entries and messages | 9% |
| Receiving messages | 5% |
| Sending, the WAL, admission and ticks | 14% |

Apply waits for memory. A write misses the cache in the hash index, the location, the old record, the new slot, the retry results and the history.
These changes ran side by side in `go test ./internal/cell -bench LargeNode` on the shared machine, as medians of five:

| Variant | ns per write |
| --- | --- |
| Prefetching only the old record | 1,820 |
| **Also the size classes and the new slot (e3f6e5b)** | 1,572 |
| Also searching a leaf in three steps instead of two; not kept | 1,591 |
| Also prefetching only the key of a record that moves; not kept | 1,552 |

That benchmark first ran without the huge pages of a server, which overstated the gain at 26%. Commit 580a71f bounds what is prefetched at once, spins for a cell's lock instead of
blocking, and separates fields that readers share. About 600 applies a second find that lock held. Those three changes were not measured by themselves.

**Write-only saturation** was 742,000 to 831,000 puts/s. Every node applies every put, for about 0.65 µs of the 1 µs that its consensus loop spends on it, so one
loop cannot exceed 1M puts/s. An earlier build, whose transport wasted CPU on empty frames, reached 608,000 with one consensus loop, 949,000 with two, and 872,000 with three loops
that had both roles. Flushes and merges then took another 1 µs for each put. At 1.7M puts/s, all the work of a node would have to fit into 2.4 µs for each, and it took 3.8. A worker [now shares the apply](saturation.md) of such a loop.

## What the new timing exposed

Removing the pacing made two simulation tests fail for older reasons.

- Admission kept pacing for a second after an overload had drained, and refused one write of a light load. An empty node queue now ends that (ab690ea). Ending it for a
  cell's empty queue too was wrong: a hot cell then escaped its quota.
- A restarted node drops the messages of a peer until that peer has proven its disk, and the peer was not told. A forwarded get waited for its whole timeout (b2dc6c3).
