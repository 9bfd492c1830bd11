# A delayed copy of an `Unlock` released a later acquisition (partly open)

**Found by.** Review of the etcd lock service. etcd has the same behaviour.

**Symptom.** An `Unlock` timed out, and its retry succeeded. The client acquired the lock again with the same lease. The first copy then arrived, and a second client got the lock.

**Cause.** `Unlock` names only a key, and each acquisition with one lease had the key `NAME/LEASE`.

**Fix.** From `FeatureLevelCorrectedApply`, `Lock` creates `NAME/LEASE.acquisition-RANDOM`, unless the lease has a key of either form. etcd's API promises that the returned key exists while the lock is held,
and clients compare it in transactions, so a token that is no key would not do. `concurrency.Mutex` orders contenders only by their prefix and create revision, so both kinds still exclude each other.
It cannot be given another key, so the service has its own wait. An `Unlock` of `NAME/LEASE` deletes both forms. `Resign` already names the create revision of its key.

**Open.** If a client calls `Lock` again without any `Unlock` having succeeded, it still holds the lock, and gets the same key. The pending `Unlock` then releases it. The API requires that: two calls with one lease are one acquisition,
and one `Unlock` ends it. A repeated `Lock` that replaced the key would let a delayed copy of a `Lock` invalidate the key of the holder. One that added a key would leave the lock taken after the `Unlock`.
`Campaign` after an unconfirmed `Resign` is the same case.

**Cost.** An uncontended `Lock` takes one more read. The longest name is 29 bytes shorter. A `concurrency.Mutex` or a `Campaign` now waits for a `Lock` with the same name and lease.

**Test.** `etcdapi.TestDelayedUnlockKeepsLaterAcquisition`, `etcdapi.TestLockKeepsKeyFromBeforeUpgrade`, `etcdapi.TestKnownBugUnconfirmedUnlockReleasesRepeatedLock`.
