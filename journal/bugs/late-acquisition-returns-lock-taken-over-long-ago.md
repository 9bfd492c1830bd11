# `AcquireLock` returned a live lock that was taken over three TTLs earlier

**Found by** independent testing of the [fix for the age of a key's check](lock-context-ignores-age-of-key-check.md).

**Symptom.** A partition of 9 s separated the commit of the put from its response, and another client took the key meanwhile. With a TTL of 3 s, `GetContext` was live 10 s after the takeover.

**Cause.** The first confirmation of the key counted from the response of the put, which a retry can get long after the commit.

**Fix.** It counts from the request. After over half of the TTL, the acquisition reads the key, in the loop that `OpenSession` uses for its lease. If the lock is lost, the call revokes the lease and fails with `ErrOutcomeUnknown`. `ErrRefused` would claim that nobody has seen the key.

**Cost.** One more read in a slow acquisition, which fails if every read takes over half of the TTL.

**Test.** `client.TestAcquisitionReadsKeyAfterLateResponse`.
