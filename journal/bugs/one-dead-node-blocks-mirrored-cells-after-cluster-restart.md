# One dead node blocked mirrored cells after a restart of the cluster

**Found by** independent testing of the fixes of consensus and recovery at 4267493.

**Symptom.** All nodes restarted except one with a root replica. The mirrored cells of its region served nothing.

**Cause.** The first fix of [returning-regions-vouch-for-each-other](returning-regions-vouch-for-each-other.md) needed all nodes of the cell or all of
the root, and that node was among both.

**Fix.** One silent node is excused if all other nodes of its region and of the root have replied.

**Cost.** If that node was the only survivor, and was given new nodes, old nodes that return without reaching any of them serve the earlier epoch.

**Tests.** `TestMirroredCellResumesAfterClusterRestartWithoutOneNode`.
