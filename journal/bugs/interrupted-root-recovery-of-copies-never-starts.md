# A crash during the recovery of the root on copies left it without a leader

**Found by** independent testing of copies at f5ada475.

**Symptom.** The source was killed after it had announced the new epoch, and before it started that. Each later plan said `starting`, and no key was served.

**Cause.** Empty learners had left tombstones with the announced membership. The plan took that for a recovery in progress, but the restart had cleared the reservation.

**Fix.** The restarted source has not [witnessed](copies-taken-during-recovery-get-no-lost-interval.md) that recovery, so the plan gives the root a further epoch.

**Test.** `TestInterruptedRootRecoveryOfCopiesIsRepeated`.
