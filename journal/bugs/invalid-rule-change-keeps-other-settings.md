# A rule change that failed as invalid kept its other settings

**Found by** the audit of the promises of 7bd288b (T10).

**Symptom.** `rule set --group-depth 1 --retention 2h` lost to a concurrent split, and failed as `INVALID`, which denies any effect. The retention had changed.

**Cause.** The root commits the whole rule before the cells report their boundaries, and then withdraws only the depth.

**Fix.** With a region, a retention or mirrors in the same request, the error is `OUTCOME_UNKNOWN`, and says that those have changed. Undoing them could not bring back collected history or a removed mirror.

**Cost.** None.

**Test.** `TestInvalidDeclarationChangesNoOtherSetting`.
