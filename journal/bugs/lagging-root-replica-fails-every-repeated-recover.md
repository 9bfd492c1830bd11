# A lagging root replica failed every repetition of `recover`

**Found by** independent testing of recoveries at a9a8a37. A regression of the [order of recoveries](delayed-recovery-follows-its-abandonment.md).

**Symptom.** After one failed `recover`, each repetition through the region of a lagging root replica exited 6 after 20 s.

**Cause.** That replica prepared the recovery with its own index, which preceded the empty change of the failed command. The leader refused it, and each failure added another empty change.

**Fix.** A replica prepares a recovery of cells only after a confirmed read. One that cannot catch up fails that, and the call goes to the next.

**Cost.** One more quorum round of the root.

**Test.** `root.TestLaggingReplicaPreparesNoRecovery`.
