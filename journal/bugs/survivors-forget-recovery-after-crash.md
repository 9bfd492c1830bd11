# Survivors forgot a recovery in a crash

**Found by** independent testing of recoveries at 7437957.

**Symptom.** The survivors were killed just after a mirror had started a new epoch. After a restart of all nodes, the lost voters acknowledged puts in the earlier epoch,
which were lost outside the reported interval.

**Cause.** A restarted node names the recoveries in its saved directory, which is written every 500 ms. The source started the epoch without waiting for that.

**Fix.** The source of a cell waits until it and the nodes of a root majority have saved the recovery, since returning nodes rely on the replies of either. The directory of
a recovered root exists only after the start of its epoch, so a root replica also names the newest epoch among the memberships in its log. Its term would not do: a
command that fails leaves a reserved term, and returning nodes would wait for a directory that never comes.

**Cost.** A recovery of cells waits for the next sync of the root's nodes, up to 1 s, and for a root majority that fails in that time. Root nodes of earlier releases
count as having saved it.

**Second case.** That fix was incomplete. If the survivors crashed after the decision of the root and before any node had saved it, the lost voters served for 3 s, and
168 to 204 acknowledged puts were lost. The decision can take effect once it is in the log of the root, so the survivors must know before that. The command now stores a
*pending recovery* (its first cell and epoch) in the WAL record of every node that answers, and needs the sources and a root majority. Stamp replies carry it. A node
with an unresolved one lets no restarted cell replica vouch for another. A directory with that epoch resolves it. Otherwise the node waits 8 s, which exceeds the
command's call to the root, and commits an empty change: a directory after it that lacks the epoch proves that the command has failed.

Reporting the log of the root replicas alone was rejected: a mirror's reply suffices for a returning cell, without the root (I8). Reporting a higher
`RecoveryVersion` was rejected: it blocks the verification of the whole disk, and so the root that could resolve it.

The cost is one more round of calls and fsyncs for each command. After an interrupted command, any cell whose majority restarts needs the root and up to 8 s more.
Nodes of earlier releases store nothing, and 7437957 treats a node with a pending recovery as silent.

[Three further gaps](running-voter-admits-majority-during-pending-recovery.md) and [a delayed call](delayed-recovery-follows-its-abandonment.md) were closed later.

**Tests.** `TestSurvivorsRememberStartedEpochOfCell`, `TestSurvivorRemembersStartedEpochOfRoot`, `TestSurvivorsRememberDecidedRecovery` and
`TestPendingRecoveryWithoutDecisionIsAbandoned`.
`TestKnownBugRestartedCellWaitsForRootAfterFailedRecovery` shows the wait that a pending recovery causes in an unrelated cell.
