# The comparisons of one etcd Txn stopped all cells of an event loop

**Found by.** Independent review of the manual at a6f3282a.

**Symptom.** By reading: a small, repeatable request could compare 4 million keys, and then one more range of any size, within the apply.

**Cause.** The limit was checked only before each comparison, and allowed about 2 s.

**Fix.** The comparisons of ranges end at 100,000 existing keys, also within a range and in reads. Large values count as several keys. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** A `Txn` that compares more keys fails with `ErrRequestTooLarge`.

**Test.** `cell.TestNamespaceEndsComparisonsAtTheirLimit`.
