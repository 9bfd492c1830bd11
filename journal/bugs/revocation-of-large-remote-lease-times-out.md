# The revocation of a large remote lease times out (open)

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** `lease revoke` reports an unknown outcome after 10 s if the lease has 150,000 keys in one cell that is 200 ms away. The cluster deletes the remaining keys by itself.

**Cause.** A release waits a round trip between two batches of one cell, and the timeout of the call does not count progress.

**Status.** No fix was attempted. Concurrent batches would only raise the number of keys at which the call times out. A complete fix needs a response that reports progress, and
clients that continue after it.
