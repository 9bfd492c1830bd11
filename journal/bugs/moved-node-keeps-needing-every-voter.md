# A moved node kept needing every voter

**Found by** independent testing of returning nodes at 7bd288b.

**Symptom.** Long after its copy was accepted, a node that had missed a split blocked both cells while another node was down.

**Cause.** Whether the disk is a copy was one flag for all replicas, until the process ended.

**Fix.** Each replica has its own flag, which a recovered parent clears for its children. Clearing it for the whole node would cause
[restarted-copy-votes-in-child-with-empty-log](restarted-copy-votes-in-child-with-empty-log.md).

A new learner on such a node still needed every voter, until the next start. The acceptance of the copy now has the same effect on new replicas as that start.

**Cost.** None.

**Tests.** `TestAcceptedCopyCatchesUpAcrossSplitWithMajority` and `TestAcceptedCopyGetsNewReplicaFromMajority`.
