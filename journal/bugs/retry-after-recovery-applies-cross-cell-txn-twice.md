# After a recovery of its home, a retry applied a transaction twice in a healthy cell

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** One call incremented a key outside the home twice, and succeeded.

**Cause.** Only the home stored the result of the request, and the recovery had lost it.

**Fix.** A part that commits stores a marker until the deadline of the request, and answers a later Prepare with `AlreadyCommitted`. The coordinator then asks the home for the response. If that has none, the outcome is unknown. It needs `FeatureLevelCorrectedApply`.

**Cost.** One stored result of about 60 bytes for each committed part, until the deadline.

**Test.** `TestTwoPhaseRetryAppliesNoPartAgainAfterRecoveryOfHome`, and `TestCommittedPartRefusesRetry`, which also applies commands without the flag.
