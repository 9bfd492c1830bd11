# A failed compare-and-swap fences the holder of a lock (open)

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** The holder and a contender put the lock with one `IfRevision`. In 93 of 97 races that the holder won, its fence was invalid. 7bd288b does
not have this.

**Cause.** The contender invalidates the fence after its first evaluation, and the holder writes before the second.

**Fix.** Not attempted yet. The takeover stays, because two valid fences were worse.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/failed-compare-and-swap-fences-lock-holder`.
