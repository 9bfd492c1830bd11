# A transaction across groups passed with a token that an earlier epoch had checked

**Found by** independent testing of recoveries at a6f3282a.

**Symptom.** The transaction of a revoked holder overwrote the value of the next one.

**Cause.** The leader skipped `checkLeaseEpochs` for the steps of a transaction across groups.

**Fix.** `checkCommitStep` applies it to the part of the step.

**Cost.** Such transactions with a lease now wait for a recovery barrier, as others do.

**Test.** `TestDecideChecksEpochsOfItsLeases`.
