# A dead zone blocked mirrored cells after a restart of the cluster

**Found by** independent testing of the fixes of consensus and recovery at 95bda5a.

**Symptom.** All nodes restarted except the two of one zone. The mirrored cells of that region had no leader.

**Cause.** The fix of [one-dead-node-blocks-mirrored-cells-after-cluster-restart](one-dead-node-blocks-mirrored-cells-after-cluster-restart.md)
excused only one node.

**Fix.** It excuses that node's zone, and needs a majority of the root instead of all its replicas.

**Cost.** A cell with two silent replicas, such as a voter and a mirror, still waits while a root replica is silent too.

**Tests.** `TestMirroredCellsResumeAfterClusterRestartWithoutMinorities`.
