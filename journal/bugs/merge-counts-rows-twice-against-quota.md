# A merge counted rows twice against a quota

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** During a merge, a prefix at 63% of its quota refused puts as full.

**Cause.** The left cell reported the absorbed rows from its commit on. The size of the right cell was dropped only once the accountants had a directory with
the merge, which needs the root.

**Fix.** A frozen cell reports nothing, so its last size stays. The left cell reports size 0 for the cell that it last absorbed, in the same request as its own
size. Every replica of the right cell is frozen before the commit, so none overwrites that. The format of the request is unchanged.

**Cost.** A few bytes in each report of a cell that has merged.

**Test.** `TestMergeCountsNoRowTwiceAgainstQuota`.
