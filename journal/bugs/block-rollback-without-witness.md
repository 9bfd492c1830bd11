# A block-level rollback is undetected without a witness (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A rolled-back replica and one that was down form a majority, which lacks an acknowledged write.

**Cause.** Both disks are then identical to those of a run in which the write never happened, and the third node is down in both runs.

**Fix.** None is possible while two intact replicas of three must resume: they cannot tell the runs apart.

**Cost.** None.

**Tests.** `TestKnownBugBlockRollbackWithoutWitnessLosesWrite`.
