# A crash during a fence left the child of a lost split for good

**Found by.** Seed 11 of `TestRandomDisasters`, after an unrelated change had moved its events.

**Symptom.** Three replicas of a cell that no directory has were never deleted, so the cluster never became healthy.

**Cause.** All three nodes crashed between the move of the checkpoint to `fenced/` and the tombstone. Only its first key shows that a recovery has lost such a
child, and neither it nor its parent had a checkpoint any more.

**Fix.** The node also reads that key from `fenced/`.

**Cost.** None.

**Test.** `TestChildOfLostSplitIsDeletedAfterInterruptedFence`.
