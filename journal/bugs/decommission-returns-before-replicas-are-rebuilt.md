# A decommissioning ended before any replica was rebuilt

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** A dead node restarted with an empty disk during `node decommission`. The command exited 0 while its cells still had two replicas.

**Cause.** The join passes the decommissioning to the new node ID, which has no replica and so counted as drained.

**Fix.** The leader of the root retires a node only if no node of its name has a replica. `IsDrained` is unchanged, because the root applies it. The replica
count of such a node in `status` includes its retired voters.

**Cost.** None.

**Test.** `TestDecommissionAwaitsReplicasOfEarlierDisk`.
