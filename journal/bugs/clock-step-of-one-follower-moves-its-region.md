# A step of one node's clock source moved its region

**Found by** independent testing of the fixes of consensus and recovery at 4267493.

**Symptom.** Both clocks of a follower stepped 600 s forward. Puts through it failed, and restarted peers adopted its time.

**Cause.** The fix of [resumed-nodes-set-time-back-and-block-writes](resumed-nodes-set-time-back-and-block-writes.md) slewed a lead of any size, at
10%.

**Fix.** A lead of over 1 s that most wall clocks contradict too is corrected by a step again.

**Cost.** If a suspended majority also resumes with its wall clocks behind, the running nodes step back, because that looks the same.

**Tests.** `TestOneClockSourceThatStepsForwardIsCorrectedAtOnce`.
