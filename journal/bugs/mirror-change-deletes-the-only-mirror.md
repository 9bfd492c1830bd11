# A change of the mirror region deleted the only mirror

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** A second after `rule set --mirror`, 32 of 80 cells had no mirror. The loss of their region then lost 12,800 of 32,000 rows.

**Cause:** `updateMirrors` removed the mirrors of unlisted regions even if it could not place the new one, because the new region was down,
full, slow or at its limit of copies. It also removed the mirror in the region to which the voters were about to move.

**Fix:** Unlisted mirrors are removed only by a change that leaves replicas in as many regions as the rule names, and that change waits for
its new replicas. A move also names the regions of its rule, and a leader with another rule refuses it.

**Cost:** An unlisted mirror stays, and delays the decommissioning of its node, while a region of the rule can take no replica.

**Test:** `TestMirrorStaysUntilItsSuccessorExists`. The invariants `checkRegionCount` and `checkSuccessors` check every simulated change of
membership.
