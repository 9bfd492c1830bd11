# The lists of a rate-limited etcd tenant failed those of all others

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** After a burst of 700 ranges that waited for their limit, all lists of another namespace failed for over 30 s.

**Cause.** Their first pages filled 512 MiB that had no shares.

**Fix.** A principal gets seven eighths of what the others leave, or half if it has a rate limit.

**Cost.** The lists of that principal fail earlier.

**Test.** `etcdapi.TestWaitingListsOfPrincipalLeaveMemoryForOthers`.
