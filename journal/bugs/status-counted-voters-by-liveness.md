# `status` judged voters only by the answers of their nodes

**Found by:** independent testing of placement and of network faults at 7bd288b.

**Symptom:** A cell was `healthy` with a follower that could not catch up. Cells that served had the warning `no quorum`. Voters on retired
nodes were omitted, so `verify` passed without them.

**Cause:** `status` and `under_replicated_groups` counted the nodes that answered the observer, and never asked a retired one.

**Fix:** Each leader reports whether it reaches a quorum, and which voters have not been caught up for 10 s. `status` also asks retired
nodes that hold replicas, and lists their voters. `verify` counts those as unreachable.

**Cost:** Larger status responses. `verify` exits 1 until the replicas of an emptied disk are replaced.

**Test:** `TestStatusReportsVoterThatDoesNotCatchUp`, `TestStatusTakesQuorumFromLeader`, `TestStatusListsVotersOnRetiredDisks`.
