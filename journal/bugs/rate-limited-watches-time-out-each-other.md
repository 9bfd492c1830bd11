# The watches of a rate-limited principal time out (open)

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** Four of six busy watches exited 5.

**Cause.** Probably `WaitForDeferredCharges`, which has no queue and also holds back progress.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/rate-limited-watches-time-out-each-other`.
