# Resumed nodes set the time of their region back

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** After four of six machines were suspended for 60 s, the other two stepped 60 s back, and their cell failed every put for 52 s.

**Cause.** A valid clock was clamped to the median of its peers by a step of any size.

**Fix.** A valid clock runs 10% slower instead of stepping back. A node also steps forward to the time of a regional peer once most wall clocks have
reached it, so resumed nodes rejoin those that kept running.

**Cost.** One more atomic load for each reading of the clock. A lead takes ten times its length to vanish.

**Tests.** `TestResumedMajoritySetsNoTimeBack`.
