# A recovery continued from the checkpoint of a superseded recovery

**Found by** independent testing of the [preference for abandoned replicas](recovery-prefers-outdated-voter-to-abandoned-replica.md).

**Symptom.** Two recoveries of the root had missed each other, and both had recovered a cell. When it later lost two voters, `recover` dropped each write since the second one, in some runs outside every lost interval.

**Cause.** Both histories had one epoch, and the checkpoint of the superseded one had the higher term.

**Fix.** A node reports whether it has abandoned a disk as diverged. Such a checkpoint counts only if it is that of a member in the current epoch, if only its own history has recovered the cell and the prevailing one shows no later revision,
or if no replica or checkpoint is known to have the prevailing history.

**Failed attempt.** The first rule accepted only a member's checkpoint with all keys of the cell, in its current epoch. Independent testing showed two losses that this caused: it passed over both halves of a split that the root had lost,
and the checkpoints of a cell that only the superseded recovery had recovered.

**Cost.** The later writes on a diverged disk that the cell has already replaced are then not used. The plan lists its path.

**Tests.** `recovery.TestCheckpointOfSupersededRecoveryIsNoSource`, `recovery.TestKeptCheckpointsReplaceOnlyOlderSource`.
