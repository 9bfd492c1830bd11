# A recovery continued from the checkpoint of a superseded recovery

**Found by** independent testing of the [preference for abandoned replicas](recovery-prefers-outdated-voter-to-abandoned-replica.md).

**Symptom.** Two recoveries of the root had missed each other, and both had recovered a cell. When it later lost two voters, `recover` dropped each write since the second one, in some runs outside every lost interval.

**Cause.** Both histories had one epoch, and the checkpoint of the superseded one had the higher term.

**Fix.** Only the checkpoints of the cell's members, in its current epoch, can replace a running replica. A node also reports whether it has abandoned a disk as diverged.
Without a running replica, such a checkpoint of another disk or epoch counts only if no member has one that is not diverged.

**Failed attempts.** Independent testing showed a loss in each.

| Rule | Result |
| --- | --- |
| A member's checkpoint must have all keys of the cell. | It passed over both halves of a split that the root had lost. |
| A higher epoch counts if the prevailing history shows no later revision. | Revisions follow the clock in both histories. A running voter with every write was displaced, and its put was outside all lost intervals. |

**Open.** If only the superseded recovery has recovered a cell, and an outdated replica of the earlier epoch runs, the writes of that recovery are dropped. They are in the lost interval, and the plan lists their checkpoints.
The reports do not show whether the earlier epoch has acknowledged writes since. A cell without a running replica is [another open case](superseded-source-hides-lost-writes.md).

**Cost.** The later writes on a disk that the cell has already replaced are not used while a replica runs.

**Tests.** `recovery.TestCheckpointOfSupersededRecoveryIsNoSource`, `recovery.TestKeptCheckpointsReplaceOnlyOlderSource`, `recovery.TestKnownBugOutdatedReplicaOutranksEpochOfSupersededRoot`.

**Since 0.6.** Each checkpoint now names its forks, and an unknown one causes a refusal, which closes the open case. See [Lineages](../lineages.md).
