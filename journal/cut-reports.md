# Reports at 2,400 cells and 1,000 machines

**Problem.** One aggregator per region sent exact positions. At 2,400 cells an entry took 4.7 KB, and each floor entry repeated about 100 KB of range
boundaries twice a second. With 160 nodes, the aggregator would receive 32,000 messages/s, in the leader's region on the root leader itself. Its loss
stalled the region until it was detected, and a loss of only its links to other regions was never detected.

## Options

`go run ./tests/cutscale -warmup 2s -duration 4s` with the flags below, at 82abfb0, which has every option. Commit 232badd removes
`-direct` and `-on-arrival`. Cells are synthetic: 2,400, with 1,250 writes/s each. A list holds one value for each run. CPU is a share of one core.

| 40 nodes per region | Flags | Lag p99, ms | Bytes per cut | Root messages/s | Root CPU, % | Aggregator messages/s |
| --- | --- | --- | --- | --- | --- | --- |
| **Rounded, timer** | | 297, 298, 296 | 471, 470, 421 | 1,541 | 67, 66, 71 | 2,400 |
| Exact | `-min-rounded-cells 1000000` | 294, 294 | 3,536, 3,504 | 1,541 | 68, 65 | 2,400 |
| Forward on arrival | `-on-arrival` | 291, 291 | 330, 372 | 9,645, 9,442 | 103, 99 | 7,395, 7,364 |
| Rounded, 200 writes/s per cell | `-write-rate 200` | 299 | 2,556 | 1,540 | 72 | 2,400 |

| `-nodes-per-region 160` | Flags | Lag p50; p99, ms | Root messages/s | Root CPU, % | Aggregator messages/s | Aggregator CPU, % |
| --- | --- | --- | --- | --- | --- | --- |
| **Tree** | | 290; 347 | 1,542 | 69 | 3,001 | 27 |
| Flat | `-fan-in 1000` | 290; 345 | 1,542 | 57 | 31,598 | 63 |
| Direct | `-direct` | 287; 307 | 198,909 | 273 | | |

The second table has one run each, with 158 senders sharing a process. Its p99 of 345 ms is the same with and without the tree, and was not explained.

- **Rounding** costs 3 ms and divides the bytes by 7.5. Below 400 cells exact positions fit in 1 KB, so they stay exact. It gains little at a moderate
  rate, where cells alternate between busy and quiet: the largest entries are not those of the peak.
- **The tree** costs no measurable lag, because its levels are 1 ms apart in cluster time. On machines whose clocks differ by more, each level costs up to 5 ms.
- **Forwarding on arrival** gains 5-6 ms, and exceeds the root's budget of 2,400 messages/s fourfold.
- **Direct reports** gain 3 ms at the median, for 129 times the messages.

Not built: rounding at the root, which would lower reported positions (I6); a second tree at the full rate, which would use the whole budget of the root;
failure detection within 100 ms, which one-core machines would trigger all the time.

**Cell IDs.** After splits they are random, and take 7 bytes against 2 bits for a position. A message therefore names its list of cells by a hash, and carries
the list only after a change and every 100 ms. A root entry uses key order. The first idea, to discard entries that were proposed before a split, would have stopped
cuts for a round trip at each split; instead the number of ranges identifies the layout.

## Where it saturates

At first, 240,000 cells gave no complete cut within 60-80 s, in three runs. That was a defect. Every root replica merged each summary as it arrived, under one mutex, which would have needed
about four cores. The receivers fell behind without bound, and so did the Raft messages on their connections.

Summaries now wait undecoded, the newest few of each sender, and only the leader decodes them, for a cut (16c76f0). An overloaded leader seals fewer cuts instead: 13 a second at 240,000 cells, with a lag p99 of 683 ms.
Keeping two large summaries instead of four (793fc54) gave 13-15, so nothing measurable. The cost is at 72,000 cells, where decoding had run beside the leader's loop: 120 cuts/s against 157, for 124% of a core against 191.

**The limit** is that loop, which is one thread. At 240,000 cells, 43% of the profile is cache misses on its table of 8 MB, in which the cells of all regions interleave; 16% is the entry, and 12% decoding.
A table for each sender would remove most of the misses. It was not built, since 200 cuts/s hold to ten times the target.

[wake-ups.md](wake-ups.md) covers the CPU time at 2,400 cells, and that of idle nodes.

## Pings and status

Each gateway came to watch every node of its region, which at 160 nodes is 6,400 messages/s per node. A peer is now pinged while it is used continuously, or after a
request without a reply. A status went to all nodes, and now goes through one node in 32. Both were found by reading, before the large run.

## Real machines

One-core virtual machines whose traffic passes through tunnels on their own core. About 3,000 messages/s saturate one, with the server at only 20% of the CPU.
The root replicas were saturated in every run under load, and until the last sealed 66-98 cuts/s.

| Run | Servers | Writes/s | What happened |
| --- | --- | --- | --- |
| 0b577ac | 54 | 4,800 | All machines saturated. Lag p99 549 ms. A partition [overloaded the root](bugs/lagging-list-overloads-root.md). Two checks passed. |
| 8c97c5c | 54 | 1,200 | Lag p99 451 ms. Two checks passed. |
| 8c97c5c | 960 | | [The start failed](bugs/all-nodes-call-every-root-replica.md). |
| 8c97c5c with the change of 824ae61 | 960 | 9,600 | Lag p50 501 ms, p99 1,534 ms, until four checks started. **Cuts then stopped** for most of six minutes, until the checks and the generators had ended, and resumed without intervention. Writes went on: 0.19% of 1.9M failed. The checks found no violation, and were inconclusive. |
| The same cluster | 960 | 2,400 | One check at a twelfth of the rate, and a quarter of the lag samples. Cuts continued through all faults. The generators of three regions missed the start. The check found no violation and read every replica, but too few requests of some types made it inconclusive. |
| 80eb01a | 54 | 1,200 | With the budgets for readers. Four concurrent checks passed through the faults, and cuts continued. Lag p99 500 ms without the checks, and 726 ms with them. The leader's machine was saturated, with the server at 19% of it, and sealed 23-62 cuts/s: fewer than in the earlier runs, on other machines, and the cause was not found. |

**Why cuts stopped** is inferred from counters. The checks ask for all 2,400 ranges of each cut, about 220 KB, and create pins. The root leader went from 21 to 1,380
calls/s, and its entries from 0.5 to 5 KB per cut: once a replica is silent for 250 ms, its callers turn to the next, and retries keep all of them
overloaded. The rehearsal on 54 servers did not show it. It was [reproduced and fixed](bugs/cut-readers-stopped-cuts.md) later.

## The exact rules of the report path

| Property | Rule |
| --- | --- |
| Shape | A group has at most 16 nodes, or 16 groups of the level below. A region of up to 16 nodes has one level, and one of up to 256 has two. |
| Aggregators | Each node computes them from the directory. Nodes with a root replica come last, and the standby is in another zone. |
| Failover | A sender takes the next of four candidates once its aggregator is down. Until then, and if an aggregator has lost only its links to other regions, the standby tree carries the positions. |
| Timing | Each level sends 1 ms after the one below, in cluster time. Without synchronized clocks, a level adds up to 5 ms. |
| Loss | Positions merge by maximum. A change is in three consecutive messages, and all positions are sent every 100 ms. After 200 ms without a change of a position or of the destination, they are sent every 500 ms. |
| Idle nodes | No timer runs for a position that does not change. Idle cells advance together, at each whole second. |

The root leader receives at most about 260 messages/s from each region, and an aggregator 200 from each sender.

### Small machines in large clusters

Those message rates saturate one core. From 96 nodes, a node with one core therefore multiplies the intervals of reports and cuts by the number of nodes divided by 48, up to 4.
A node with two cores doubles them from 192 nodes. On 1,000 one-core machines, the root would thus seal a cut every 20 ms, and a node would ask its
[source](../docs/cuts.md#from-the-root-to-every-node) every 40 ms and its second candidate every 120 ms. That adds up to about 100 ms of lag.

### The leader's interval

The root leader does its work once per cut, because a wake-up costs more than a message.

| What | When |
| --- | --- |
| Summaries | They are decoded for a cut, and only on the leader. Of each sender it keeps the last four, or two large ones; a dropped one counts as lost. |
| A new commit index | It travels with the next entry. |
| The leader's own fsync | It waits for half the round trip to the nearest voter, at most 40 ms, and so is done before any voter replies. With a voter within 20 ms it does not wait. |
| Acknowledgements of learners | Every 50 ms. |

A leader that cannot keep up seals fewer cuts.

### Rounded positions

In a cluster of at least 400 cells, a cell whose position rose in two consecutive intervals reports it rounded down to 5 ms. A lower
position is still true. It reports the exact value once it goes quiet, or if rounding would hold a write back for a third interval.
Rounding therefore delays a write by at most 10 ms.

Messages, root entries and the cut log store absolute positions as runs of recently seen values. A rounded position takes under
2 bits, and an exact one about 2 bytes. A root entry names ranges by their order, and a message names its list of cell IDs by a hash, so
neither depends on the size of the IDs.

A region gets its cuts from its own replica, and the leader's region from the learner. While the round trip from a replica to the leader exceeds 1 s,
the nodes that call it prefer another replica, and try it again every 10 s.

The first region by name leads a new cluster. The replicas measure their round trips, and after 10 to 20 s the root moves its leader
and voters if that lowers the worst region's lag by more than 15 ms. While a region is unreachable, it moves for this reason only if
the round trip from the leader to a majority exceeds 500 ms. After a
failure, leadership returns to the preferred replica once that has been ready for 3 s.

Every 10 s, the leader may move one replica to a healthy node of the same region, from a [slow node](../docs/flow-control.md#slow-nodes) that sheds all its work.
A node that is only saturated keeps its replica, and the leadership, until it also answers 50 ms later than its region.
The wait after a move doubles from 10 s up to an hour, and starts again at 10 s if 10 further minutes pass without a move. It grows by 10 s for each 100 MiB of the cut log.

In a region of more than 64 nodes, a request tries one remote replica in each round of attempts. Such a region fetches the directory from
a remote replica only after 30 to 60 s without its own.

Cuts, directory updates and retention travel down the primary tree. A node leaves one call with its *source*, the aggregator above it, which answers
as soon as it has news. A node with a root replica uses that. If a source is dead, the node takes the next candidate. If it is silent or behind for
about a second, the node asks a root replica, and avoids that source for 5 s. Every 50 ms it also asks its second candidate for cuts, or a root replica at the top of the tree,
so a slow source delays the nodes below it by 50 to 100 ms. A directory update carries the time since the root gave it, so
the [delay of a revocation](../docs/security.md#when-a-change-takes-effect) does not grow with the levels.

| Request | Answered from |
| --- | --- |
| A recent or future cut, by number, write or time; a stream of cuts | The node's window: the last 2,048 cuts, or fewer above 512 cells (436 at 2,400), and at most 32 MiB of cross-cell prefixes, which each cut repeats. A node receives cuts until 10 s after the last use. |
| An older cut by number | One call to a root replica for each node, cut and second. |
| The latest cut, confirmed or not | One call up the tree for all waiting requests, which starts after they arrive. |
| An older cut by write or time, a stream that is behind the window, and any of these while the window is empty | A root replica. |

The calls of one kind are 60 µs apart for each node of the region, and at most 10 ms. A directory update waits 50 ms after the last one, plus 0.2 ms for each cell.

A node stops using its cached cuts when it learns of a recovery of the root, and 2 s after the last one arrived. It can therefore still return a
cut for about 2 s after that has expired or was lost. The content is then still exact.
