# A repair waited 30 minutes for a learner that reached no majority

**Found by.** `TestRepairSelectsAnotherTargetAfterFailure`, once the admission of a replica could be relayed.

**Symptom.** Behind one broken link, a cell and the root kept a dead voter, although another node could take the replica.

**Cause.** A learner that is to become a voter is ready only while it reaches a majority of the voters. It still answered heartbeats, so the leader waited for the timeout of a slow copy.
Without the relay, such a learner was never admitted, and its silence cancelled the change, unless the link broke after its admission.

**Fix.** From `FeatureLevelCorrectedApply`, its replies carry a flag for that state, and the leader counts them as silence. It cancels the change after 10 s, and the planner selects another node.

**Failed attempt.** The learner first sent no reply at all. Independent testing restarted a new voter that had not saved its promotion, without the former voters. The leader probes a follower only after a reply, so it never caught up.

**Cost.** A copy is discarded if its learner loses that majority for 10 s.

**Tests.** `TestRepairSelectsAnotherTargetAfterFailure`, `TestNewVoterCatchesUpAfterRestartWithoutFormerVoters`.
