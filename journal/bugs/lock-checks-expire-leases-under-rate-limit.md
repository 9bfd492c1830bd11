# The checks of locks made their leases expire under a rate limit

**Found by** independent testing of locks at 898cb690. The fix of [lock-context-outlives-takeover](lock-context-outlives-takeover.md) had caused it, so no release has it.

**Symptom.** Under a limit of 200, 43 of 140 locks with a TTL of 3 s expired without any other load, and 11 of 70 after one get of 1 MB.

**Cause.** A holder checks its key as often as it renews, and both calls drew on one share of the rate limit.

**Fix.** Checks have a bucket of their own, with the rate of the principal, which also pays for the size of long keys. A review found that the first version left that size to the main bucket.

**Failed attempt.** [Admitting a check like a renewal](rate-limit-ends-context-of-held-lock.md) kept the contexts of five locks, but halved the number of locks that a limit sustains.

**Cost.** A principal can send as many gets without values again as its limit allows calls.

**Tests.** `TestLockChecksDisplaceNoRenewal`, `TestLockChecksPayForLongKeysFromTheirOwnBucket`.
