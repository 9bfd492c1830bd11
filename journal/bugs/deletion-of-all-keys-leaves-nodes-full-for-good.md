# Deleting all keys of a namespace left its nodes full for good

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** After one `DeleteRange` of 265 MB, full nodes refused all etcd and native puts.

**Cause.** The deleted values belong to the events of the current revision, which no purge touched, and no write could end that revision.

**Fix.** Above the quota, which a full node lowers, a purge also takes the current revision, down to 4 MiB. Smaller ones stay, because package `concurrency` watches from that revision. Purging only the replaced values would free nothing of short ones. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** A watch from that revision fails as compacted. `Compact` alone still keeps its events.

**Test.** `cell.TestNamespaceFreesCurrentRevisionOnlyAboveQuota`.
