# A recovery continued from the checkpoint of a superseded recovery

**Found by** independent testing of the [preference for abandoned replicas](recovery-prefers-outdated-voter-to-abandoned-replica.md).

**Symptom.** Two recoveries of the root had missed each other, and both had recovered a cell. When it later lost two voters, `recover` dropped each write since the second one, in some runs outside every lost interval.

**Cause.** Both histories had one epoch, and the checkpoint of the superseded one had the higher term.

**Fix.** A node reports whether it has abandoned a disk as diverged. Such a checkpoint counts only if it is that of a member in the current epoch, or if no replica or checkpoint is known to have the prevailing history.

**Cost.** The later writes on a diverged disk that the cell has already replaced are then not used. The plan lists its path.

**Test.** `recovery.TestCheckpointOfSupersededRecoveryIsNoSource`.
