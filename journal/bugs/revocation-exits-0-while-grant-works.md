# A revocation exited 0 while cut-off nodes honoured the grant

**Found by.** A review of the manual, and independent testing at a6f3282a.

**Symptom.** `grant delete` exited 0 while two nodes without a root replica were cut off. The tenant read and wrote there 15 s later.

**Cause.** Only the nodes of root replicas had to confirm a revocation.

**Fix.** Every node must, including a retired one that still has replicas. A repeated deletion reports `NOT_FOUND` only then. `limit set` still exits 0 and
names its pending nodes, because a limit withdraws no access. [Nodes that have left](departed-node-keeps-revoked-grant.md) have a fix of their own.

**Cost.** While any node is down, a revocation takes 3 s and exits 6, although all other nodes enforce it.

**Test.** `TestRevocationIsNotAcknowledgedWhileNodeHonorsGrant`.
