# All mirrors of a growing prefix stayed on one node

**Found by:** independent testing of splits and balancing at 7bd288b.

**Symptom:** After a mirrored prefix had split into 24 cells, the nodes of the mirror region held 0, 24 and 0 mirrors for good.

**Cause:** A child inherits the mirror of its parent, and the balancer moved only voters for balance.

**Fix:** The balancer of each region spreads the mirrors of its own cells, by the measure and with the delays that it uses for voters. The
old mirror stays until the new one has caught up, so the copy is background work.

**Cost:** Mirrors are copied again after splits.

**Test:** `TestMirrorsOfSplitCellsSpreadAndStay`.
