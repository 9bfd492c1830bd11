# Cuts expired while the leader of the root could not commit

**Found by.** Review of the time gaps; shown by a unit test, not on real processes.

**Symptom.** If the leader kept its term without committing for longer than the window, cuts and pins expired when commits resumed.

**Cause.** The leader kept ticking, so it counted the outage as measured time.

**Fix.** After 3 s without an applied entry, a leader stops its measured time and proposes nothing with a time. The first entry after the outage is
then a time gap. After 1.5 s of silence it proposes an empty gap, so that it can tell an outage from cells that report nothing.

**Failed attempt.** Excluding the time while still proposing kept the cut, but not the pin: entries between two gaps advanced the time of the state,
which shortened the next gap.

**Cost and limits.** The first 3 s of such an outage count as age. A root without reports logs a 3-byte entry every 1.5 s.

**Tests.** `TestNothingAgesWhileRootLeaderCannotCommit`.
