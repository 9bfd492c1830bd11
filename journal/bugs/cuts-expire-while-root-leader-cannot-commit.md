# Cuts expire while the leader of the root cannot commit

**Found by.** Review of the time gaps; shown by a unit test, not on real processes.

**Symptom.** If the leader keeps its term without committing for longer than the window, cuts and pins expire when commits resume.

**Cause.** The leader keeps ticking, so it counts the outage as measured time.

**Fix.** Open. Excluding the time from 3 s after the last applied entry kept the cut, but not the pin: entries between two gaps advance the time
of the state, which shortens the next gap. Left to try: also hold the time of those entries at the end of the last gap.

**Cost and limits.** A consumer gets an explicit expiry, and scans again.

**Tests.** `TestKnownBugCutsAgeWhileRootLeaderCannotCommit`.
