# The revocation of a large remote lease timed out

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** `lease revoke` reported an unknown outcome after 10 s if the lease had 150,000 keys in one cell that is 200 ms away. The cluster deletes the remaining keys by itself.

**Cause.** A release waits a round trip between two batches of one cell, and the timeout of the call did not count progress.

**Fix.** A revocation that has completed a batch stops at its timeout, and its error has `lease_end_revision`. A call with that revision in a header reads the ended lease and goes on, so it
cannot end a later lease with the same ID. The Go client restarts its timeout at each such error. The node continues by itself if the call has no deadline or 5 s left, which covers the etcd API.
The check of a caller's grants skips the ranges that one grant covers, because it also took a round trip for each page of keys.

**Cost.** Each continuation takes a read, and repeats the first round of a fence. If the lease is already removed, the returned revision is that of its cell. It covers the deletions unless the
time of their region is more than 0.5 s ahead, or the release took less than that.

**Tests.** `TestRevocationOfLargeRemoteLeaseContinuesUntilLastKey`, `TestRevocationReportsNoProgressForUnreachableCell`, `TestRevocationWithProgressOutlastsTimeout`. The original case on
real processes now exits 0 after 22 s.
