# An early copy hides the keys of a missed child from a recovery

**Found by** independent testing of missed splits at 99a72e90. It was a regression of 87e5281c, and is in no release.

**Symptom.** A voter missed two chained splits, and the grandchild lost its two other disks. `recover` reported `no_source` for the grandchild and advised `--allow-empty`,
although that voter had its keys from before the splits on disk.

**Cause.** To end [an outage](cell-waits-for-majority-of-its-child.md), a replica installed a copy before its children were saved. A recovery finds a running ancestor that still has the keys of
the lost cell, and the early copy ended that state in two ways:

- A child without a checkpoint relied on the store of the parent for the keys of the grandchild. If the parent then caught up from the log, its running replica dropped those keys,
  and its store never became a kept checkpoint.
- A parent that did install a copy left a kept checkpoint, which a recovery uses only if no running ancestor has the keys. It continued from an older mirror, and lost an acknowledged
  write that the voter had. The simulation showed this case while the first was being fixed.

**Fix.** 87e5281c is undone. A replica installs a copy only once all children in it are saved, so the keys of an unsaved child are always in a running ancestor.

**Rejected.** Forbidding the early copy only for a child without a checkpoint leaves the second case. That needs a plan that compares kept checkpoints with running replicas of other cells, also where
those repeat a split. A further attempt must also read all log files at a start before it releases any store: by the code, a worker could check the child before the log file that names the grandchild was read. That was not reproduced.

**Cost.** The outage is open again.

**Tests.** `TestGrandchildIsRecoveredAfterParentCatchesUpFromLog` and `TestMissedChildIsRecoveredFromVoterInsteadOfOlderMirror`.
