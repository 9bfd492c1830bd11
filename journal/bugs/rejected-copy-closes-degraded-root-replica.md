# A rejected copy closed a degraded root replica

**Found by.** Review of the repair of the cut log; not shown on real processes. 7bd288b is not affected.

**Symptom.** A root replica with a corrupt cut log stopped serving if a local checkpoint overtook its copy.

**Cause.** `finishAttempt` closed the machine before it validated the copy.

**Fix.** The copy is validated first. Scheduled checkpoints wait during the copy.

**Cost and limits.** A checkpoint that the WAL needs still makes the copy obsolete, and the repair starts again.

**Tests.** `TestRejectedCopyKeepsDegradedMachine`. The wait of checkpoints has no test.
