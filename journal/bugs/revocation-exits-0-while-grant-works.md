# A revocation exited 0 while cut-off nodes honoured the grant

**Found by.** A review of the manual, and independent testing at a6f3282a.

**Symptom.** `grant delete` exited 0 while two nodes without a root replica were cut off. The tenant read and wrote there 15 s later.

**Cause.** Only the nodes of root replicas had to confirm a revocation.

**Fix.** Every node must, including a retired one that still has replicas. A repeated deletion reports `NOT_FOUND` only then. Two parts are unchanged. `limit
set` still exits 0 and names its pending nodes, because a limit withdraws no access. A node that is decommissioned while it is cut off and running serves its
old snapshots until it reaches a peer. Nothing distinguishes it from a dead node, and a maximum age of grants would stop the regions that must keep writing in a
partition.

**Cost.** While any node is down, a revocation takes 3 s and exits 6, although all other nodes enforce it.

**Test.** `TestRevocationIsNotAcknowledgedWhileNodeHonorsGrant`. `TestKnownBugDecommissionedIsolatedNodeKeepsRevokedGrant` shows the open part.
