# A split at an automatic boundary had no audit record

**Found by.** A lead of the independent testing of access control at a6f3282a.

**Symptom.** `cell split` at such a boundary exempted it from automatic merges, and the log had no record of that.

**Cause.** `KeepStep` changed only the state of the cell, which reported nothing about it to the root.

**Fix.** The step stores its author in the cell, so it still needs no root. The leader reports the author until the directory shows
`HasKeptBoundary`, and the root writes the record when that flag changes. The cell is not merged before then.

**Cost.** One flag in the directory, and an author in the state of the cell. Both need `FeatureLevelCorrectedApply`.

**Test.** `TestSplitAtAutomaticBoundaryHasOneAuditRecord`.
