# Deleting the key of a lock did not fence its holder

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** After a delete or an overwrite of the key, a second client acquired the lock, and both tokens were valid.

**Cause.** A fence checked only that its lease was live.

**Fix.** A key that is created if absent, as the first key of its lease, is a lock. Its cell remembers the lease until the release, whatever happens
to the key. A put that attaches the key to another lease first invalidates the fence of that one, and closes its cells. Refusing the delete would have
broken programs that register a key in this way, kube-apiserver among them. Reading the key in each fenced write would have missed writes in flight.

**Cost.** Such a takeover takes about five more commits, and needs the cell of the former lease and those of its fenced writes. Each held lock is in
the cell state, format 3. A write cannot pass a lock to another lease under the fence of that lock.

**Test.** `TestNextHolderFencesHolderOfRemovedLockKey`.
