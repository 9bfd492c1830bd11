# A damaged kept checkpoint became the source, and one stray file blocked each recovery

**Found by** independent testing of the [preference for abandoned replicas](recovery-prefers-outdated-voter-to-abandoned-replica.md).

**Symptom.** With one flipped byte in its old history, a checkpoint displaced an intact voter. The cell then served nothing, and each further `recover` exited 5.
The file `fenced/2-1.txt` on a node of another region made `recover` report only that the node had sent no report.

**Cause.** The inspection verified only the newest 64 MiB of history. It took each name with a number and a dash for a checkpoint, and dropped the text of an error.

**Fix.** A node reads all files of the checkpoints that overlap a planned cell before it offers them, and remembers the result. Only directories count, and `recover` names the path and the error of one that cannot be read.

**Cost.** `recover` waits until those checkpoints have been read once. A damaged one is no source, even if it is the only one.

**Tests.** `node.TestKeptCheckpointOfPlannedKeysIsVerified`, `node.TestFileBesideFencedReplicaIsNoCheckpoint`.
