# A root replica without links to other regions blocked the latest cut in its region

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** Nodes that reached every region returned the old cut of their regional replica, and refused scans.

**Cause, fix and cost.** Those of [one broken link](one-broken-link-stops-scans-of-a-region.md).

**Test.** `TestLatestCutBypassesRootReplicaWithoutLeader`.
