# A slow region kept the root's leader while another region was down

**Found by** independent testing at a6f3282a.

**Symptom.** With one of four regions down and round trips of 1.3 s to the leader's region, the healthy regions refused most scans.

**Cause.** The order of regions was planned only if every pair was measured.

**Fix.** If the round trip from the leader to a majority exceeds 500 ms, the order is planned among the measured regions.

**Cost.** The root can move during an outage, and again after it. Scans still fail for the 20 s or so that the measurement takes.

**Test.** `TestRootLeavesSlowRegionWhileAnotherIsDown`.
