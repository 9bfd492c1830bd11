# A lock from an Else branch is not tracked (open)

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** After a delete and another acquisition, both fences are valid.

**Cause.** `FindAcquiredKey` accepts only a top-level condition of absence.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/lock-acquired-in-else-branch-is-not-tracked`.
