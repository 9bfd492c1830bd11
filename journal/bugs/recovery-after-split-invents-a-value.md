# A recovery just after a split gave a key a value that it never had

**Found by** independent testing of recovery at 7bd288b.

**Symptom.** A key that had held 10, 20 and 21 held 11 after the recovery, in 3 of 7 attempts.

**Cause.** The survivor had the log of the child, but not the commit index of the split, which reached the WAL only with a later entry. The recovery
dropped the split and repeated it at a new revision. The child's log was replayed on that state, so its conditions on revisions failed.

**Fix.** A replica writes the commit index of a split before any record of the child, so a restart derives the child again and keeps its writes. A
parent that waits to install a copy can still lack the split. The child of a repeated split therefore starts with an empty log; those writes are in
the reported interval.

**Cost.** One small WAL record for each split, for which nothing waits.

**Tests.** `TestRecoveryKeepsLogOfUnsavedChild` loses its key without the fix. `TestRepeatedSplitDiscardsLogOfChild` then panics in the simulation's
reference log, because the child applies entries that its new epoch lacks.
