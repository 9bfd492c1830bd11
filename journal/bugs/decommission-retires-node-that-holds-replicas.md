# Cut-off nodes were retired although they held voters

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** A cut-off region moved voters to three new nodes. `node decommission` through another region retired those within 2 s, and 3 of
5 cells stayed without a majority.

**Cause:** The root retired a silent node if the directory listed no replica on it. Regions move replicas without the root, so that
directory was outdated.

**Fix:** The leader of each cell that may have moved to the node must report a membership without it, and a majority of the voters must know
of the decommissioning. Those are the cells of its region and of the rules that name that region, or all cells if the whole region is
silent. Asking only the region's other nodes was rejected, because a destroyed region could then never be removed.

**Cost:** A node that is down is not retired while one of those cells has no reachable leader.

**Test:** `TestCutOffNodeIsNotRetired`.
