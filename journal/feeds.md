# Feeds

Watches and the change feed need the versions of a range in revision order. A cell has them in that order only in its memory segments; its files are
sorted by key. Cells also split and move under a feed, 10,000 watches must cost little, and without a watch apply must cost nothing.

Figures are from three nodes of four cores on one machine, 96 cells and the control-plane workload. In `make bench-watch` the ranges of the
10,000 watches divide all keys, so every write is delivered: the most expensive case without overlap. Delivery is timed from the write's revision, so it
includes the commit.

## Cursors that pull

Only this design was built. The alternative was a registration on the replica, to which apply pushes matching versions. It was rejected on paper: matching
would run on the Raft loop, every split, move and checkpoint installation would have to hand registrations over, and catch-up would still need a second,
pulling path with a seam between the two, which is where comparable systems have lost events.

A cursor is a range and a position, and its one operation returns a page that is complete through a later position. Failover, splits, catch-up and slow
consumers are then all the same thing: the next page comes from elsewhere, or later. The change feed is the same merge as an ordered watch, with each cursor
limited to its position in the next cut.

- **A shared poll has no position of its own.** It starts at the lowest position of its cursors, and each skips what it has. With a position of its own,
  a cursor that is catching up would have to overtake a moving target before it could join.
- **A watch is not ordered across cells by default.** Order makes every write wait for every cell, so one unreachable region would stop a watch of `policy/`,
  which is the case that watches exist for. The price is a token with a position per range, instead of one revision.
- **Files got no index by revision.** A page takes one pass over its range of one delta, and keeps the revisions up to an interpolated bound. Replay of 710,000
  changes ran at 0.94 to 1.17 million per second, partly from memory and partly from files, so a second sort order on disk was not built. The pages of a node share 128 MiB, so
  a feed over thousands of cells has small pages, and passes over each delta many times. That was not measured.
- **Empty cuts are skipped** by looking up the cut sealed 2 s before the next change, and verifying from its positions that it adds none. Three weeks have 360 million cuts.

## What watches cost

| Version | Measure | Result | Runs |
| --- | --- | --- | --- |
| First (223f9f3) | Added server cores at 460,000 requests/s | 1.17 | 1 |
| A poll raises one shared position, instead of that of each cursor; bounds in one array; responses at half the rate (4c779bc) | The same | 0.83 | 1 |
| The same, with every poll sent to another node | The same | 1.32; delivery p99 25 ms instead of 18 | 1 |
| The same | Share of a saturated node's CPU profile | 17.5%: hub 8.4, gRPC 6.7, replicas 2.6 | 1 |
| Only matching changes decoded; one response per round of polls; late rounds lengthen the intervals (47d269d) | The same | 13.3%: hub 6.0, gRPC 3.8, replicas 3.5 | 1 |
| The same | Added server cores at 460,000 requests/s | 1.19, 1.16, 0.98 | 3 |

Each row changed several things at once, and the changes were not measured apart. The last row shows no gain below saturation. The base had meanwhile fallen from 8.8 to
7.7 cores through other changes, so the two figures are not strictly comparable.

The first profile had 6% of a node's time in walking all cursors of a cell after each poll. That loop had looked negligible on paper, at 700,000 steps per second; each step was
two or three cache misses.

The first saturated comparisons showed a loss of 18 to 19% both before and after the last change. Each was one pair of runs on a new cluster. Four pairs on one cluster
gave 10, 1, 11 and 16%, and the runs without watches alone varied from 230,000 to 292,000 writes/s, so one pair says little.

What remains is mostly cache misses, and about 60 µs of system calls per gRPC response. At 920,000 requests/s the delivery p99 is about that of the writes themselves, which is above 20 ms
even without watches.

## A second profile

With 10,000 watches the write p99 rose from 24 to 37 ms, and the guess was that polls and responses cost too much CPU.

- **Part of it was the benchmark.** The watches ran in the generator's process and on its CPUs, and its send delay p99 rose from 2.7 to 9.5 ms with them. In another process it still
  rose to 6.3 and 8.8 ms, and with separate CPUs to 3.7 and 2.0 (2f944a3, 5b5763d). The consumers use 2.3 cores.
- **A node spent 15% of its CPU on them**, or 0.3 of its cores: the hub 6.4, gRPC 6.1, of which the write to the socket 2.6, and the replicas 2.5. No other function had more than 1.0, and nearly all of it is cache misses.
- **Allocation.** A poll allocated a copy of every write of its cell, although two thirds belong to the watches of other nodes, and each response allocated its updates. Both are now
  reused, keys are matched before a version is decoded, and the index of ranges compares 8 abbreviated bytes first (c304e40). The gain, estimated from the profile at 2 to 3% of a node, is below
  the variation between runs and was not measured by itself.
- **Not built:** watches on the plain frame connection, which would save the two goroutine handoffs of each gRPC response, about 4% of a node.

None of this decides the target. A delivery includes the commit, and its p99 followed the write p99 in every run, within a few milliseconds in most. The nodes use 9 of their 12 cores without watches, so
0.7 more lengthen the tail of both.

## Reading the local replica directly

A change waited for a round of polls, a hand-off to the consensus loop and back, and then a round of responses. Since 080622c, each round of responses first
reads what the local replicas of busy cells have applied. It holds the cell's lock only to capture a prefix of the active segment. Idle and remote cells keep the long poll.
Waking the hub for each entry was rejected on paper: a node applies tens of thousands per second, and a gRPC response costs 60 µs.

These are rounds of 4 or 5 s, with 10,000 watches, 1M keys and 920,000 requests/s, on a quiet machine.

| Version | Delivery p50, ms | Delivery p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| Polls, unpinned loops | 9.4, 8.6, 9.3 | 26.6, 26.5, 25.6 | 26.8, 20.1, 26.8 |
| Direct reads (080622c), alternating with those | 16.9, 17.2, 14.0 | 39.7, 35.6, 34.0 | 24.3, 23.9, 16.8 |
| Polls, pinned loops | 7.2, 7.2, 6.6 | 16.8, 22.9, 34.0 | 13.5, 25.6, 39.9 |
| Direct reads (4f31432), pinned loops, on another cluster | 6.0, 5.8, 6.1 | 16.6, 24.1, 18.3 | 13.4, 14.2, 13.6 |

The first version was slower than the polls. A round scheduled its successor from the time of its own start, so its duration counted as lateness, and the backoff for saturated
CPUs lengthened every interval. Watches still raise the write p99 from 8 to 14 ms, because the hub and gRPC add 0.7 cores to the three nodes.

## The command

`changes` printed 396,000 JSON lines per second while it received and printed on one goroutine, and 509,000 to 607,000 with two.
