# A superseded root confirmed itself by moving a replica to a cut-off node

**Found by** independent testing of the [fix for such nodes](cut-off-bystander-admits-superseded-groups.md).

**Symptom.** After `--replace-after`, the returned majority acknowledged a rule that was dropped, and its mirrored cell served the earlier epoch.

**Cause.** The word of a running node counted for the root if it had a root replica now. The argument needs that replica at the time of the recovery.

**Fix.** A node that gets a new replica of the root drops its knowledge, and learns it again as after a start. Its replies state whether it has learned as a root replica.

**Cost.** One bit in a reply. Such a node admits no restarted mirrored replica, and as the leader accepts no change, until another root replica has answered it.

**Test.** `TestSupersededRootIsNotConfirmedByItsNewReplica`.
