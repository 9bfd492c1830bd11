# A list never passed an absent key for which transactions queued

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** `list` exited 5 after 10 s.

**Cause.** A page passed a newer lock only if its first key had a row.

**Fix.** A page returns the locked keys as of the Prepare, also if they have no row or are a range, and continues after them.

**Cost.** None.

**Test.** `TestListPassesNewLockWithoutRow`.
