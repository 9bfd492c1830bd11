# A grant with an earlier request ID revalidated a fencing token

**Found by.** Independent testing of locks at b39ac9e.

**Symptom.** A gRPC client that reused a request ID with a new deadline got the ID of its ended lease, and the token of that lease was valid again.

**Cause.** The lease ID was a hash of the request ID alone, although a request is identified by its deadline too.

**Fix.** From `FeatureLevelCheckedState` on, the hash covers the deadline.

**Cost.** A retry across the instant at which that level is enabled [needs another read](grant-retry-across-upgrade-returns-absent-lease.md).

**Test.** `TestRequestIDWithAnotherDeadlineGrantsAnotherLeaseID`.
