# Many pins made a small cell unmergeable

**Found by.** Independent testing of feeds and snapshots at a6f3282a.

**Symptom.** With 1,000 pins, each merge of an idle cell of 60,000 rows timed out.

**Cause.** The export read all rows once for each pinned position.

**Fix.** All positions that have the same base share one pass over the versions, which keeps those that some position shows.

**Cost.** None.

**Test.** `TestExportReadsFilesOnceForManyPins`. The model test of merges checks the result.
