# A failed overwrite fenced the holder of a lock

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** The holder and a contender put the lock with one `IfRevision`. In 93 of 97 races that the holder won, its fence was invalid. An overwrite
that timed out had the same effect. 7bd288b does not have this.

**Cause.** A takeover invalidates the fence before its own write, and nothing undid that if the write failed or never arrived.

**Fix.** The cell of the lock keeps the holder until another lease has the key. A fenced write that finds its lease marked asks that cell. If the lease still
has the key, the cell cancels the takeover and the lease is a valid fence again. A contender that continues is rejected again, and starts over. The same
request settles a reacquisition, so a crash after that put no longer leaves the fence invalid.

For 2 s after a rejection, the cell refuses to cancel, and the write of the holder is UNAVAILABLE. The holder learns of a takeover at its second of six commits,
so without that interval a busy holder would win every race. Safety does not depend on the interval.

Rejected by reasoning: an undo by the contender does not cover its crash or its timeout, and deleting the key at the rejection would give a failed request an effect.

**Cost.** Cell state format 4 and `FeatureLevelCheckedState`. A write of a former holder takes two more commits before it fails, and needs the cell of the lock.
A write that is in flight during a failed takeover can still fail as fenced.

**Tests.** `TestWinnerOfCompareAndSwapHasValidFence`, `TestInterruptedOverwriteKeepsFenceOfHolderValid`, `TestOverwriteTakesLockFromHolderThatKeepsWriting`.
