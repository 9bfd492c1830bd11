# After a suspend of all machines, the pin of a time held later writes

**Found by.** Independent testing of open leads at a6f3282a.

**Symptom.** A put that was sent 12 s after a pinned time got a revision 8 s before it.

**Cause.** Cluster time runs on `CLOCK_MONOTONIC`, which omits a suspend, and one region takes no large step from its wall clocks alone.

**Fix.** The elapsed time of a node includes the difference between `CLOCK_BOOTTIME` and that clock, so a suspend is a pause. Each reading compares the wall
clock with the monotonic one, and measures the difference again when they diverge, so not even the first write after a resume is behind.

**Failed attempts and what remains.** If a hypervisor stops both clocks, or after 7 days of downtime, the nodes see only wall clocks that have jumped, as when
those are wrong (`TestKnownBugOnlyRegionStaysBehindAfterUnmeasuredSuspend`). Both options were rejected on paper. Following wrong clocks makes snapshots of
times wrong too, and for good. Refusing reads of times refuses those of revisions as well, and with them every backup.

**Cost.** Each reading of the elapsed time also reads the wall clock. That was not measured.

**Test.** `TestElapsedTimeIncludesSuspendButNoStepOfWallClock`.
