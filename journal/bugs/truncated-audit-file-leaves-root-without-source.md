# One truncated audit file leaves the root without a source

**Open.** No fix was tried.

**Found by.** Independent testing of [the fix for damaged audit files](damaged-audit-file-keeps-recovered-root-at-one-voter.md).

**Symptom.** The root has lost its majority, and its last replica restarts with a truncated audit file. `recover --root` ends as `no_source`. Flipped bytes are recovered with a gap.

**Cause.** `checkpoint.Open` rejects a checkpoint with a missing file or one of the wrong size. The replica has no machine, so `replaceCorruptFiles` never runs.

**Possible fix.** `Open` would accept such an attached file and report it as corrupt. That changes the load of every replica, of kept checkpoints and of the inspection of copies.

**Test.** `TestKnownBugTruncatedAuditFileLeavesRootWithoutSource`.
