# The lost voters of the root served during its recovery

**Found by** a review of the pending recoveries at a30d092, and reproduced in the simulation.

**Symptom.** The source of a recovered root was cut off just after it had started its epoch. The lost voters returned, reached all other survivors, and served the earlier epoch.
Its changes of grants, rules and pins would be lost once the source was back, outside the reported interval.

**Cause.** Until the new root had published a directory, only the source knew of the epoch. Cells have a [pending recovery](survivors-forget-recovery-after-crash.md) for that
time, which the root resolves. The root had none.

**Fix.** The command stores a pending recovery for the root too, with its source, before it reserves the epoch. It blocks only root replicas of earlier epochs. The source resolves it:
after 8 s each node asks it to abandon the epoch, which it does unless it has tried to start it. It starts only the epoch that the same process has reserved and not abandoned, so that
needs no durable state.

If the source stays silent, it may have acknowledged changes. A repeated command then counts the blocked replicas as lost, needs `--replace-source`, and takes a higher epoch. Before,
it could have started the same epoch on a second source if the first had been the only surviving replica.

**Cost.** One more round of calls and fsyncs. The command fails if a node that has answered cannot store the record. After an interrupted command, restarted root replicas wait for the source
and up to 8 s. Nodes of earlier releases store nothing, and a returning node of a30d092 blocks its cells instead, until the root runs.

**Tests.** `TestSurvivorsRememberPendingRecoveryOfRoot`, `TestRootIsRecoveredAgainAfterLossOfPendingSource` and `TestPendingRecoveryOfRootWithoutStartIsAbandoned`.
