# The read path: from the event loop to the poller

[one-call-path.md](one-call-path.md) has since replaced the pollers, the separate gets and the commit hints of this design.
[read-confirmation.md](read-confirmation.md) has replaced its queues.

## Problem

A read was decoded on a poller, confirmed and evaluated on the event loop of its cell, and encoded there into a buffer that the poller then
wrote. Its slot, call and result, about 700 bytes, crossed between cores twice, at up to 215 ns per cache line. Probes and their replies
also waited for an event loop on both nodes. Reads are 87% of the main job, and read-mostly.json stopped at 2.5M operations/s.

## Design

- Each replica publishes its term, leader, membership and read index, before it sends anything that follows from them. The goroutine that
  receives a probe message answers from that, for all groups at once.
- A `Confirmer` and a `Reader` belong to any serial executor. Each poller has a pair; the event loops keep theirs for forwarded, retried and
  gRPC reads. The quorum rule is unchanged.
- A reader takes the cell's read lock for a batch of 32 keys, so that their cache misses still overlap. It never waits while it holds a
  lock: a cell that is applying is read after the others. Waiting for that lock is under 0.3% of the profile.
- A follower used to learn the commit index from a lazy notice that the reply to its probe flushed. The reply now carries a *commit hint*.
- A get needs no slot and no call. It waits as its key and 56 bytes, and becomes an ordinary call only if its first attempt fails.

Rejected without building: reading the table optimistically under a sequence counter. A torn slice header would be read out of bounds.

## The gain of each change

Each row adds one commit, and whatever features were committed in between. All ran in turn, three times, with 500,000 keys on three nodes
of 4 cores: 3 s of the main job at 920,000 requests/s without the large scans, and 2 s of read-mostly.json with 40,000 in flight. So small
a heap is collected every 2 s, which raises the p99 of all rows. The first run had up to 0.9 CPUs of steal, the others under 0.15.

| Commit | Change | Cores per node | Write p99, ms | Read p99, ms | read-mostly, M ops/s |
| --- | --- | --- | --- | --- | --- |
| a4ad95f | Before | 3.67, 3.59, 3.54 | 38, 29, 27 | 41, 30, 29 | 2.43, 2.48, 2.50 |
| 1912313 | Reads stay on the poller | 3.40, 3.45, 3.45 | 24, 24, 24 | 22, 24, 24 | 2.46, 2.45, 2.53 |
| 4d608b6 | Reuse the latest slots first | 3.39, 3.44, 3.41 | 27, 24, 24 | 27, 25, 22 | 2.43, 2.36, 2.48 |
| cd368d0 | Apply before the local fsync | 3.42, 3.39, 3.41 | 24, 24, 24 | 24, 26, 24 | 2.65, 2.64, 2.51 |
| 253c9f1 | No map of waiters, no copy for the WAL | 3.38, 3.34, 3.38 | 25, 24, 25 | 26, 25, 27 | 2.49, 2.66, 2.63 |
| dff8322 | Gets without slot or call | 3.33, 3.35, 3.35 | 23, 19, 20 | 22, 17, 17 | 3.24, 3.26, 2.97 |
| 9db31f8 | Forwarded results leave from their loop | 3.33, 3.37, 3.38 | 21, 21, 22 | 18, 21, 23 | 3.01, 3.02, 2.98 |
| bb03221 | Two loops instead of three | 3.16, 3.23, 3.26 | 20, 23, 21 | 18, 20, 19 | 3.40, 2.99, 2.71 |
| 144b675 | [Huge pages for the heap](scheduling.md#huge-pages-for-the-heap) | 3.15, 3.22, 3.08 | 19, 21, 16 | 14, 17, 11 | 3.24, 3.04, 3.20 |

## Wrong guesses

- Moving reads to the poller was expected to give most of the throughput, and gave none. 13,000 waiting reads per node do not fit in the
  second-level cache whichever core holds them. The gain came with the smaller get.
- Slot reuse, the write path's map and the thread that sends forwarded results were all visible in profiles, and none shows in this test.
- Applying before the local fsync lowers the median write by about 0.3 ms. Its effect on the tail cannot show here, because the three nodes
  share one disk. It is safe because a committed entry is durable on a majority, and a checkpoint that is ahead of the log is installed like a copied one.

## Other variants

Three runs of 4 s each, on cd368d0 with the patch that commit 7f4cc1a holds. It selects them by environment variable.

| Variant | Result | Kept |
| --- | --- | --- |
| Pollers and loops locked to threads and pinned to cores | 0.1 cores less; write p99 38, 21, 23 ms against 36, 22, 23 | No: nodes may share CPUs |
| Three pollers | 0.1-0.2 cores more; read-mostly 3.01, 2.88, 3.21M against 2.60, 2.84, 2.76M before the smaller get, and no gain after it | No |
| Poller interval of 1.5 ms | 0.1-0.2 cores less, and 0.4-0.7 ms more on the median read; the same p99 | No |
| Write interval of 1 ms | 0.1 cores more, and 0.2-2.3 ms less on the median write; the same p99 | No |

## The busiest poller, on both sides

In read-mostly.json the ten pollers of the generator were busy all the time, with half of its cores idle. On the server, connections were assigned to pollers
in the order in which they opened, although half of them are idle standbys. Runs of 4 s with 1M keys, alternating:

| Version | M ops/s |
| --- | --- |
| Before | 3.07, 3.17, 3.14 |
| A connection moves with its first operation (c4a6cd6), the generator reads revisions without a mutex, and the [other changes](scheduling.md#attributing-the-tail) | 3.27, 3.50, 3.02 |
| Also one client poller per processor (c3124c4) | 3.51, 3.47, 3.51 |

Evaluating reads between the sockets of a long round gained nothing, but that was tried while the generator was the limit. Write-only did not gain: 910, 1,018 and 1,203
thousand puts/s before, and 910, 1,015 and 982 with the second row.
