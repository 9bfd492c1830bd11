# Continuous transactions across regions made gets of their keys time out

**Found by** the simulation of contended transactions before release 0.4, which listed it as a known issue.

**Symptom.** With three callers that kept a key locked from another region, gets with a timeout of 1 s failed as `KEY_LOCKED`.

**Cause.** A read passes every holder that is newer than its attempt. An attempt waited only 50 ms unless its own cell spanned regions, and the next one then found the next holder.

**Fix.** An attempt waits up to 1 s for any holder that is not in doubt.

**Cost.** In the 3 s before a lock counts as in doubt, a read of its key holds its admission credit for up to 1 s instead of 50 ms. A caller with a shorter timeout gets a timeout instead of the name of the lock.

**Test.** `TestContinuousTransactionsStarveNoGet`.
