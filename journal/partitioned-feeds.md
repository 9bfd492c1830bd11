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
