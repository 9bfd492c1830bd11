# Dividing a change feed

Four consumers with equal numbers of cells got 11%, 7%, 24% and 58% of the writes.

| Option | Result |
| --- | --- |
| Ranges by the measured write rate | All consumers must agree on one measurement, and keep it while the load moves. |
| A hash of the key, in the client | Each consumer receives every write. |
| A hash of the key, in the replicas | It saves transfers between nodes, but the feeds of a node could no longer share their reads. |
| A hash of the key, in the node that serves the feed | Chosen. Cursors and tokens stay as they are, apart from the seed of the checksum. |

On 287,942 writes of the main job, four partitions got 25.0%, 25.0%, 24.6% and 25.4%. In one run each, they took 0.38 to 0.61 s, and the whole feed 0.92 s.
So partitions divide the work of the consumers, and add to that of the nodes. `--start` and `--end` divide both.

## Checkpoints

A checkpoint in the cluster and a transaction in another database cannot commit together, and the command cannot know what the reader of its pipe has processed.
`--checkpoint` therefore serves files, which it syncs first, and marks each start so that repeated lines can be dropped. The SQLite example stores the cut in its own transaction instead.
Two runs that appended to one file left 181 lines for 150 writes, because the first printed until its next save. The command now locks its file.
A checkpoint holds a cut number, not a token, so people can read it and it repeats only whole cuts.

## Exports from another region

Of the daily commands on 10M rows, only a partition of a feed was much slower from another region. The serving node reads one page of at most 1 MiB from each cell per round trip, and then drops three quarters of it.

| One of four partitions, idle, one run | 100,000 writes | 10M writes |
| --- | --- | --- |
| In the region of the keys | 0.06 s | 12.3 s |
| From 70 ms away | 1.2 s | 26% after 15 s, so about 57 s |
| The Go client continues on a replica, with its resume token | 0.35 s | 12.5 s |

The emulation does not delay client connections. A real one would carry one partition in a stream window of 4 MiB, which is 16 times the share of a page.
Pages of 4 MiB were not built: they would help every language, but only about threefold, and large pages already time out on links that become slow.
Endless feeds stay on their node, because they would otherwise depend on a remote one for good.

The first version passed its tests with fake nodes and gained nothing, because a real node did not name its cluster in a `Changes` stream, so the client refused the replica.

Beside 100,000 requests/s the throttle is the limit, with or without the move: 27,000 to 47,000 printed writes a second before it, and 34,000 after it. One local run had 370,000.
Idle, the replicas spend most of their time in one pass over a delta for each page, and in sorting its result.
