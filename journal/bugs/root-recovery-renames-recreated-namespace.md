# A recreated namespace returned as lost-ID after a recovery of the root

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** Its name belonged to its deleted predecessor, so its clients got `NOT_FOUND`.

**Cause.** A lost removal returns as a record that is being deleted, and that record kept the name.

**Fix.** The record that is being deleted gets the name `lost-ID`. This needs `FeatureLevelCorrectedApply`; the test also merges at the earlier level.

**Cost.** None.

**Test.** `directory.TestLostChangesRestoreReusedNameAndDefaultOfLostPrincipal`.
