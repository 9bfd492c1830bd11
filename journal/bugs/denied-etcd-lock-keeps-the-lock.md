# A denied etcd Lock owned the lock

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A waiter whose grant was revoked got `ErrPermissionDenied`, but its key stayed and blocked all others.

**Cause.** The withdrawal used the rights of the caller, and only two of the four errors without effect became `ErrTimeout` if it failed.

**Fix.** A session checks its grant each second, and withdraws its key with the rights of the node. Any refusal that may leave a key of the call becomes `ErrTimeout`. A failed call also revokes a lease that it has granted itself.

**Cost.** One goroutine for each session. A waiter that becomes the owner within that second gets `ErrTimeout`, and keeps the lock until its lease ends, because a retry may be using it.

**Test.** `etcdapi.TestDeniedWaiterLeavesNoKey`, `etcdapi.TestDeniedOwnerHasUnknownOutcome`.
