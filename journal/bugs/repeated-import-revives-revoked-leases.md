# A repeated import revived revoked leases

**Found by.** Independent review of the code at a6f3282a.

**Symptom.** A lock that etcd had deleted between two attempts existed again, and a renewed lease had 8 s instead of 19 s.

**Cause.** A load kept each lease that existed, and could express the end of one only by omitting it.

**Fix.** A load keeps the later deadline, and removes a lease that has none. Each attempt also checks the leases that earlier ones have stored, and removes those whose keys etcd deletes before its last check. Dropping all leases at the start of an attempt would let a concurrent one open the namespace without them. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** One more list for each attempt.

**Test.** `cell.TestRepeatedNamespaceLoadUpdatesLeases`, `comparison.TestEtcdImportEndsLeasesThatEndAfterTheirCopy`.
