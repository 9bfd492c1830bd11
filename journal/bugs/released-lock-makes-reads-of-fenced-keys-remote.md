# The release of any lock made bounded reads of fenced keys remote

Found by independent testing of the clients at a6f3282a. In a partition, a mirror stopped serving a key after the release of an unrelated lock.

**Cause.** The client marked every key of a request with a lease or a fence, and raised all marked keys at each revocation.

**Fix.** It records the lease of each leased put, and a revocation raises only the keys of its lease.

**Cost.** A range with more than eight leases counts for all.

**Test.** `TestRevocationRaisesOnlyLeasedKeys`.
