# A burst of lock waiters made the held locks of their principal expire

**Found by** independent testing of locks at ae64f4ee. Release 0.4 has it too.

**Symptom.** Under a rate limit of 200, 1,000 calls of `AcquireLock` for 10 held locks made all 10 expire within 5 s.

**Cause.** Each call made an attempt before it queued, with a lease that renewed itself while its put waited for the limit. Those renewals took the share of the holders.

**Fix.** Only the first call of a client for a key tries at once. The others queue, so the attempts of a client grow with its keys and not with its callers.

**Cost.** A call that meets another of its client for the same key needs its turn and one read before its first attempt. Attempts for thousands of different keys, or from thousands of clients, still share the limit.

**Test.** `tests.TestBurstOfWaitersExpiresNoHeldLock`.
