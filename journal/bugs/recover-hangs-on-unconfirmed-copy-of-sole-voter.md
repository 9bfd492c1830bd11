# `recover` never ended on an unconfirmed copy of the only voter

**Found by** independent testing of recoveries. Release 0.4 has it too.

**Symptom.** A node that a recovery had left as the only voter started on a copy. `recover --accept-data-loss` exited 6 with the state `starting`, on each repetition.

**Cause.** Without `CONFIRM_COPY`, the first membership of an epoch counted as a recovery in progress.

**Fix.** The command of an operator counts as the consent of a copied source.

**Test.** `TestUnconfirmedCopyOfOnlyVoterIsRecoveredByCommand`.
