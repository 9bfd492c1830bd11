# Cuts on every node, and fast gets at a snapshot

## Problem

Each read at a cut called the region's root replica, whose budget limits it to 1,000 calls/s on one core. Readers of all ranges, at 220 KB a cut, had
stopped cuts on 960 servers. A get at a cut was also a unary call and a scan of one key: 90 µs against 3 µs.

## Design

- **A held call, not an unsolicited message.** It costs a second message per batch, but needs no subscriber list, loss handling or flow control.
- **Boundaries are named by a hash,** and each cut is one complete column. A node forwards a cut as a copy of bytes, and can start at any cut.
- **The latest cut is never answered from the window.** Two nodes of one region could then disagree on it. Requests share calls instead.
- **Readers build the index of unflushed versions.** An undo log would answer more gets from memory, but every write would pay for it. It was not built.

## Measurements

One-core nodes on one shared machine, data in memory, runs of 1.5 to 3 s. Every run is listed; equal runs differ by up to a factor of two.

`make bench-cut-scaling`, thousands per second:

| Version | Nodes | Scans at a cut | At the latest | At a time | Blocking gets at a cut |
| --- | --- | --- | --- | --- | --- |
| dceeeacf | 3 | 16.7, 19.4 | 9.5, 16.9 | 21.5, 16.7 | 20, 18 |
| | 6 | 5.4 | 4.8 | 3.1 | 8.7 |
| | 12 | 5.1 | 3.6 | 6.2 | 8.0 |
| Cache and tree alone | 3 | 19.9 | 15.1 | 10.5 | 14 |
| | 6 | 13.5 | 6.2 | 8.3 | 21 |
| With gets on the stream | 3 | 25.5 | 10.2 | 13.6 | 168 |
| | 6 | 11.7 | 6.9 | 7.2 | 49 |
| All changes | 3 | 24.7 | 15.6 | 19.0 | 203 |
| | 12 | 12.6 | 7.1 | 7.8 | 140 |

**Reads still do not grow with the nodes.** The guess that the root alone caused the fall was wrong: scans at a time need no cut, and fall as much.
In a profiled run (28,900 scans/s on 3 nodes, 15,400 on 12), the limit was the throttle of background work. The sampled node of the 12 had waiting pages for 80 to 90%
of the time, at a limit of 4 to 15 MB/s, while nodes were 60 to 85% busy. A page counts as at least 4 KiB, and a remote one counts on both nodes; three of four
are remote there. Frames to peers took 24% of that node's CPU, and reading the pages 7%. Sending a small scan straight to a replica would halve its charge. It was not built.

`make bench-cut-gets`, gets at a cut over current gets, beside 20,000 writes/s per core:

| Change | 3 nodes | 6 nodes |
| --- | --- | --- |
| On the stream, from a local replica's memory | | 0.15 |
| Forwarded in batches | 0.51 | 0.21 |
| Gets that miss one cut share its lookup | 0.60, 0.55 | 0.36, only because current gets were slower in that run |

Gets at a time reach 0.52 to 0.83. A get at a snapshot needs no quorum round, so its roofline is above that of a current get. It lacks the batched
prefetch, and a get that misses memory, or reaches a replica just before it applies the position, takes the path of a scan. No block cache was built.

`cut-readers` with 108 nodes in six regions, 2,400 cells and 216 readers of all ranges, one run: lag p99 613 ms before the readers started and 451 ms
with them, at 1,378 answers/s and 59 cuts/s. Nothing ran on real machines.

## The age of a directory update

At first a source passed on its state for 2.25 s after its own last answer, so each level behind a source without the root delayed an unconfirmed revocation
by that much. An answer now carries the time since the root gave it, and every node asks the root at the same age. The root holds a call for 650 ms instead of
1 s to stay within it, which costs an idle node 1.4 calls a second instead of 1.

## Gets at a cut, and the budgets of a root replica

The Go client sends them on its stream, as operations of type `SNAPSHOT_GET`. The client loop finds the position in the node's cache. It answers from the
live table if the row is not newer than that, and otherwise from the versions that are not yet flushed. A node without a replica forwards the get with its other
operations. A row that is only in a file, a replica that has not applied the position, a key in doubt, a pin and a named replica take the path of a scan.

At most 4,096 gets wait on each client loop. A cell, or another region, may have only as many of them as remain free, so an unavailable one leaves room for the others.
Further gets are `OVERLOADED`, or `UNAVAILABLE` with a retry delay of 1 s if their region is unreachable.

The first such get of a changed or absent key starts an index of the cell's unflushed versions, 32 to 100 bytes each. It counts against the memory budget until the next flush.

### Budgets of a root replica

A root replica gives readers of cuts a bounded share of its CPU, so that they do not delay new cuts. It has four budgets. Each is 10% of a core on a
one-core node, plus 20% for each further core, and at most two cores. Unused budget is saved for 250 ms.

| Budget | Covers | Cost | Upper bound on one core |
| --- | --- | --- | --- |
| Calls | Admission of all requests below | 100 µs each; 10 µs from the same node | 1,000 calls/s |
| Small | Answers with at most 64 ranges per cut | Time on a worker, and 10 ns per byte | 10 MB/s |
| Large | Answers with more ranges, encoded at low priority | The same | 10 MB/s |
| Pins | New pins of a numbered cut, which enter the root's log | Time on a worker, and 250 ns per byte | 400 KB/s |

The time to read an older cut from the cut log counts against the large budget. Small requests do not wait for that budget, so only their rate
and the low priority of those reads bound that time. Directory fetches, other changes and the few subscriptions at the top of the tree have no budget.
Every node also has a large budget of its own, for the answers from its cache.

A replica refuses a request at once if the call budget is exhausted or the queue of its class is full, and otherwise after 500 ms in that queue. The calling node then
suspends that class for 125-375 ms, halves its rate, and asks the same replica again. Each answer raises the rate. Equal small requests that wait on a node share one call.
A client gets `OVERLOADED`, with a retry delay of 250 ms, at its deadline or if 4,096 requests of that class already wait on its node.

Up to 16,384 lookups of a cut wait for lagging ranges on each node. They do not count against the limits of other reads, and do not call the root.
