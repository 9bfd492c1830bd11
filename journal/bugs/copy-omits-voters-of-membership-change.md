# A copy did not ask all voters of a membership change

**Found by** scripted traces of the model in `tests/quorummodel` ([counterexample 4](../quorum-model.md#counterexamples)). No simulation has shown it.

**Symptom.** In the model, a term had two leaders, or a leader lacked a committed entry, after a replica returned on an older copy during a move.

**Cause.** The copy omitted replicas that could rely on its lost promises:

1. A joining voter, which can be the only replica that knows that joint consensus is committed.
2. An outgoing leader, if the copy was the joining voter. The new voters can end joint consensus without the outgoing ones.
3. The voters of later memberships. A reply named the applied membership, which is behind the log while a Machine is loading or paused. This case is from reading the code.

**Fix.** The copy asks the voters of the newest known membership and of its next step. A reply after the first round names the last committed membership in the log (rule 7 of `multiraft/admission.go`).

**Cost.** If a joining or an outgoing voter is lost, the copy waits until the others have cancelled or finished the change. Cancelling takes 10 s.

**Remaining.** A voter of release 0.5 replies with its applied membership, so the third case lasts until the upgrade ends. If the other voters cannot change the membership because one of them is
a waiting copy too, as with two copies among four voters, the copies need the joining voter or `CONFIRM_CURRENT_COPY`. `recover` then takes the group for one that is about to resume. No test covers that case.

**Tests.** `TestAdmissionNeedsJoiningVoter`, `TestAdmissionNeedsOutgoingVoter`, the scripts `joining_voter`, `outgoing_voter`, `two_voters` and `unapplied_membership` in `admission`, and `TestAdmissionMutations`.
