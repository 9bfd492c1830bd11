# A repair waited 30 minutes for a learner that reached no majority

**Found by.** `TestRepairSelectsAnotherTargetAfterFailure`, once the admission of a replica could be relayed.

**Symptom.** Behind one broken link, a cell and the root kept a dead voter, although another node could take the replica.

**Cause.** A learner that is to become a voter is ready only while it reaches a majority of the voters. It still answered heartbeats, so the leader waited for the timeout of a slow copy.
Without the relay, such a learner was never admitted, and its silence cancelled the change, unless the link broke after its admission.

**Fix.** It answers no heartbeat in that state, like a learner that blocks a sole voter. The leader cancels the change after 10 s, and the planner selects another node.

**Cost.** A copy is discarded if its learner loses that majority for 10 s.

**Test.** `TestRepairSelectsAnotherTargetAfterFailure`.
