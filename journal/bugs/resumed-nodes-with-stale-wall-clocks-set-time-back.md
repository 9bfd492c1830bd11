# Resumed nodes with stale wall clocks set the time back for good

**Found by** independent testing of the fixes of consensus and recovery at 95bda5a.

**Symptom.** Four of six machines resumed after 40 s, and their wall clocks were corrected 2 s later. Puts failed for another 35 s.

**Cause.** The running nodes stepped back meanwhile, and one region may not step forward by more than 1 s.

**Fix.** A node returns to the time from which it has stepped back once most wall clocks have reached it, and its peers follow.

**Cost.** Writes still fail until those wall clocks are corrected.

**Tests.** `TestRegionRegainsItsTimeOnceResumedWallClocksAreCorrected`.
