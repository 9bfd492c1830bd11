# A repair retried an unreachable target forever

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** Behind one broken link, cells and the root kept a dead voter, although another node could take the replica.

**Cause.** The planners remembered no failure, and each failure left the target the emptiest node.

**Fix.** `FailedTargets` records the joining nodes of cancelled changes for each group, until a change succeeds. Voters, mirrors and the root take untried nodes
first, and then the one whose failure is oldest.

**Cost.** The first attempt still takes 10 s. A new balancer starts without that record.

**Test.** `TestRepairSelectsAnotherTargetAfterFailure`.
