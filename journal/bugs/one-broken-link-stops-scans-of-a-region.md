# One broken link made a region refuse reads at the latest cut

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** While a region's root replica could not reach the root's leader, `scan` and `backup` failed on all nodes of that region with a stale cut.

**Cause.** The replica marked its latest cut as provisional only until it had first caught up, so no caller asked another replica.

**Fix.** The latest cut, and the start of a stream of cuts, are provisional whenever the replica is not current.
A replica without a leader also refuses reads of pins and rules at once; it used to wait 1.5 s before the caller could ask another.

**Cost.** While the root has no leader, such a request asks every reachable replica before it returns the newest answer.

**Tests.** `TestLatestCutBypassesRootReplicaWithoutLeader`, `TestConfirmedRootReadBypassesReplicaWithoutLeader`.
