# `AcquireLock` returned almost 2 s after its deadline

Found by independent testing of the clients at a6f3282a. The cell of the lock was cut off.

**Cause.** The call waited for the revocation of its lease, which needs the same cell.

**Fix.** It waits only while its context is live. The revocation continues in the background, and `Client.Close` waits for it.

**Cost.** After a timeout, an immediate repetition can find the key of the abandoned attempt.

**Test.** `TestFailedAcquisitionDoesNotWaitForRevocationAfterItsContext`.
