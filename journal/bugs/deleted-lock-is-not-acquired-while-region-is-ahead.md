# A deleted lock cannot be acquired with the default timeout while a region is 4.5 s ahead

**Found by** independent testing of the [fix for expired locks](region-ahead-keeps-expired-lock-taken.md) in 71eddf8e. Release 0.4 has it too.

**Symptom.** A holder makes a fenced write in a region that is 4.5 s ahead, deletes the key of its lock, and keeps its lease. On real nodes, 8 of 8 acquisitions of that absent key ended with an unknown outcome after 9.5 s.
`AcquireLock` with a deadline of 40 s succeeded after 14 to 18 s. `TryAcquireLock` took 5.7 s at an offset of 3.5 s, and 0.1 s without one.

**Cause.** The acquisition first closes the fences of the former holder. `closeFences` waits for the revision of its fence round within the timeout of one attempt, and the next attempt gets a revision that is just as far ahead. Unlike after a revocation, no leader completes the work.

**Open.** No fix was attempted.

**Test.** `TestKnownBugDeletedLockIsNotAcquiredWhileRegionIsAhead` shows it on 12 of 12 seeds. The acquisition succeeds without the offset, without the fenced write, or with one attempt of 9.5 s.
