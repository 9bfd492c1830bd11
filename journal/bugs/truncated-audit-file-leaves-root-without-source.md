# One truncated audit file leaves the root without a source

**Found by.** Independent testing of [the fix for damaged audit files](damaged-audit-file-keeps-recovered-root-at-one-voter.md).

**Symptom.** The root has lost its majority, and its last replica restarts with a truncated audit file. `recover --root` ends as `no_source`. Flipped bytes are recovered with a gap.

**Cause.** `checkpoint.Open` rejects a checkpoint with a missing file or one of the wrong size. The replica has no machine, so `replaceCorruptFiles` never runs.

**Fix.** The root opens its own checkpoint without checking the attached files. The verification pass or a read then finds the damage, as it finds flipped bytes.

**Cost.** A root replica with peers repairs such a file after that pass has reached it, instead of at its start.

**Tests.** `TestRootIsRecoveredAfterRestartWithTruncatedAuditFile` and `TestRootIsRecoveredAfterRestartWithMissingAuditFile`.
