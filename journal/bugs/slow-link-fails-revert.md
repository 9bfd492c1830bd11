# One slow link failed each revert through a follower of a cell with voters across regions

Found by independent testing of the [fix for the start of a revert](revert-undoes-write-after-its-start.md), which made it show at a delay of 2 s. At 5 s every put and get failed, also on 0.4.

**Cause.** The routing of such cells ignored slow round trips, so each read waited at the local replica and each write took the slow link.

**Fix.** The origin treats a [slow link](slow-link-fails-writes.md) to the leader as it does a lost leader, and relays through another region.

**Cost.** Those requests cross regions twice.

**Test.** `TestSpanningCellServesAroundSlowRegionalLink`.
