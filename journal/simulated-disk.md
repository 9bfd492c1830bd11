# Simulated disk and scheduler

## Problem

Ten thousand cluster runs must be cheap and must replay from a seed. The disk has to model torn sectors, lost directory
operations, failed fsyncs, ENOSPC and rollbacks.

## Choices

- **An event heap instead of `testing/synctest`.** Node logic is already written as executor tasks, so one thread can run it
  in an order that only the seed decides. A task costs 136 ns and no allocation with 100 busy executors (`BenchmarkTask`).
- **Immutable sectors in two tables**, one for the page cache and one for the medium, with a list of unsynced versions. A sync
  replays the list, a power loss replays a random subset, and a failed sync discards it. Snapshots copy only pointers.
- **Directory operations persist independently**, unless one needs a name that a lost operation created. A purely random subset
  could give a file that was renamed three times two names, which no journaling file system does.
- **Only modifying operations count toward an armed crash.** A crash at a read equals one at the next write, and the sstable
  writer's goroutine can interleave its writes with the task's reads in any order.

No alternative was built or measured. `TestFileSystemMatchesOperatingSystem` compares 1,500 random operations with the real
file system.

## Limits

A task takes no virtual time, so a slow disk delays whole tasks, and only an armed crash falls between a write and its fsync.
Links have no bandwidth limit, and monotonic clocks do not drift.
