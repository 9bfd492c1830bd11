# A recovery of the root from two copies never ended

**Found by** independent testing of copied directories at 72f5719. 7437957 has it too.

**Symptom.** One of three disks was lost, and the other two nodes ran on copies. `recover --root` timed out, and then reported that a majority answers, while the root had no leader.

**Cause.** On a copy, the first `StartEpoch` only admits the replica, which then loads its checkpoint. Nothing repeated the call. The other survivor was fenced by the announced epoch, and the next
survey counted both as voters of the earlier one.

**Fix.** The source repeats the call for 30 s, unless a later command reserves another epoch there. A replica reports the newest epoch that it has seen, and a survey of the root does not count
it as a voter of an earlier one, so a repeated command also completes a slower start.

**Tests.** `TestOneCommandRecoversRootFromCopies` and `TestSecondCommandRecoversRootFromSlowCopies`.
