# The default namespace of a lost principal did not return

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** After its grants were repeated, its client wrote to `default`.

**Cause.** Lost defaults were merged only for principals that the recovered directory had.

**Fix.** The merge adds the principal, without grants. This needs `FeatureLevelCorrectedApply`; the test also merges at the earlier level.

**Cost.** None.

**Test.** `directory.TestLostChangesRestoreReusedNameAndDefaultOfLostPrincipal`.
