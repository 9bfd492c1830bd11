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
