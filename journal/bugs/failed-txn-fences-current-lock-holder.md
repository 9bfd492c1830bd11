# A failed transaction fenced the holder of a lock

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A transaction put the key of a held lock with another lease, and its next operation failed. The holder kept the key, with an invalid fence.

**Cause.** The cell asked for the invalidation at the put, before it knew whether the transaction would commit.

**Fix.** It asks only after the whole evaluation has succeeded.

**Cost.** None. An overwrite that would commit at first, and then times out, loses its node or fails after a concurrent write, still leaves the holder fenced.
That holder must delete the key and acquire it again, or revoke its lease.

**Test.** `TestFailedTxnKeepsFenceOfHolderValid`. The rest is in failed-compare-and-swap-fences-lock-holder.md.
