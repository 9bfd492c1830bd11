# A lost voter was not replaced during a slow change of its group

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** 60 s after an emptied node had rejoined, no copy to it had begun, because its cell was adding a mirror at 1 MiB/s.

**Cause:** A group has one change at a time, and nothing preempted it. A running move whose outgoing voter died also stayed throttled.

**Fix:** A change that restores no voter is cancelled once a repair is possible: by the leader for an emptied disk or after a recovery, and
by the balancer or the root's leader for a dead node. A copy whose outgoing voter fails becomes a repair while it runs.

**Cost:** The cancelled copy starts again after the repair.

**Test:** `TestRepairDoesNotWaitForMoveOfItsGroup`, `TestMoveThatBecomesRepairLeavesThrottle`.
