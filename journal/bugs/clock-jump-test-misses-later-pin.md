# The test of an accepted clock jump missed a later pin of its cut

**Found by** `TestAcceptedClockJumpExpiresNothing` with `-scenario-seeds 3`, also at c5dc526.

**Symptom.** In the case `restarting` with seed 3, a scan of cut 12 succeeded after its window.

**Cause.** The test was wrong. It deleted the load's pins of that cut once, 15 s before the end of the window of 60 s. At 54.6 s, within the window, the load pinned cut 12 without a TTL.
The root listed that pin at the time of the scan, so the scan had to succeed.

**Fix.** The test repeats the deletion each second. Its load, seeds, durations and assertions are unchanged.

**Test.** It passes with seeds 1 to 24, and fails if the root raises no floor.
