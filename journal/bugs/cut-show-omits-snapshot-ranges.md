# `cut show` omitted the positions at which a cut is read

**Found by.** Independent testing of transactions at a6f3282a.

**Symptom.** For keys that are declared across cells, it printed a position that included a write which a scan of the cut lacked.

**Cause.** It printed only the reported positions.

**Fix.** The JSON has `snapshot_ranges` with each `ranges`. The text has rows `snapshot` if they differ.

**Cost.** None.

**Test.** `TestCutOutputHasSnapshotRanges`.
