# Idle lock waiters used up the rate limit of their principal

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** With 600 waiters and a limit of 200, a quarter of the 10 puts a second of the holder failed.

**Cause.** Each heartbeat of `QueueForLock` cost a unit, and took it as soon as the bucket had one. So did each cut of `WatchCuts`.

**Fix.** The responses of `QueueForLock` are free. Those of `WatchCuts` leave a quarter of the bucket to calls. They stay charged, because free cuts would let a
principal open thousands of streams at 200 responses a second.

**Cost.** None.

**Test.** `TestIdleStreamsLeaveRateLimitToCalls`.
