# A full namespace refused a Txn that shrank it

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A `Txn` that deleted 1 MB and put 200 bytes failed with `ErrNoSpace`.

**Cause.** The check summed only the puts.

**Fix.** If the puts exceed the quota, the first 10,000 deleted keys are subtracted, each once. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** None.

**Test.** `cell.TestNamespaceQuotaAcceptsTxnThatShrinksIt`.
