# The second lock of a lease is not tracked (open)

**Found by** an audit of the lock fixes that followed 7bd288b.

**Symptom.** One lease holds two locks. Deleting the second leaves two valid fences, and losing the first invalidates both.

**Cause.** A fence names a lease and no key, and only the first key of a lease is its lock.

**Why no rule of the server fixes it.** Take a lease that creates `a` and then `b`, both if absent. Another lease later takes `b`, and the first sends a fenced write. If `b` was
a second lock, the write must fail. If `a` is the lock and `b` a task that its holder has handed over, the write must succeed; independent testing reported a version that refused it
(unreachable-cell-makes-second-key-a-lock.md). The cluster receives the same requests in both cases. `FencingToken.Revision` does not identify a key either, because one transaction writes
several. Only a token with the key would, which is a new API that existing programs do not use. `AcquireLock` grants one lease for each lock.

**Tests.** `TestKnownBugDeletedSecondLockLeavesTwoValidFences`, `TestKnownBugLossOfFirstLockInvalidatesFenceOfSecondLock`.
