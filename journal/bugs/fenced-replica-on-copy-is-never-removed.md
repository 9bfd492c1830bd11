# A fenced replica on a copy was never removed

**Found by** independent testing of returning nodes at 7bd288b.

**Symptom.** After lost nodes had returned on copies, the recovered groups kept one voter.

**Cause.** The deletion waits for the Machine, a copy loads that only after its admission, and a fenced replica is never admitted.

**Fix.** A fence ends the wait for the floors, so the replica loads and preserves its data.

**Cost.** None.

**Tests.** `TestFencedReplicasOnCopiesAreReplaced`.
