# A rate limit ended the contexts of locks that were still held

**Found by** independent testing of locks at 1b06090f. The fix of [lock-context-outlives-takeover](lock-context-outlives-takeover.md) had caused it, so no release has it.

**Symptom.** One get of 1 MB under a limit of 200 ended the contexts of all five locks of the principal, while their sessions renewed.

**Cause.** The holder read its key with an ordinary get, which waits for the deficit of the rate limit and counts against `MaxOutstanding`.

**Fix.** The read is a unary call with the header `cutline-lock-check`. A node admits it from [a separate bucket](lock-checks-expire-leases-under-rate-limit.md), and omits the value. Ignoring `OVERLOADED` was rejected, because the context would then outlive a takeover.

**Cost.** Nodes of 0.4 ignore the header.

**Tests.** `TestLockCheckPassesOtherOperations`, `TestLockCheckPassesDeficitOfLargeResult`.
