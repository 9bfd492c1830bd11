# A split at an automatic boundary has no audit record (open)

**Found by.** A lead of the independent testing of access control at a6f3282a.

**Symptom.** `cell split` at such a boundary exempts it from automatic merges, and the log has no record of that.

**Cause.** `KeepStep` changes only the state of the cell, which reports nothing about it to the root.

**Fix.** Not attempted. The cell would have to store the author and report it, as it does for a new split.

**Test.** `TestKnownBugSplitAtAutomaticBoundaryHasNoAuditRecord`.
