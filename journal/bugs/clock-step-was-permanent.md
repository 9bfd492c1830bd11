# A clock step was permanent

**Symptom.** Two of a region's three wall clocks stepped a year ahead for 1 s. Revisions stayed ahead, and cuts and pins expired.

**Cause.** Cluster time followed a majority of wall clocks forward by any amount, and only the gateway checked `after_revision`.

**Fix.** A node follows the majority only to 1 s above its cluster time, or above the wall time of its start plus the elapsed
time. The second bound lets a region recover after two starting nodes chose the lower of two times. The leader of a cell checks
`after_revision` too.

**Remaining fault.** A node that starts while a majority of its region's wall clocks is ahead still adopts their time.

**Test.** `clock.TestLargeStepIsFollowedOnlyAfterRestart`.
