# A transaction across groups took a lock in a recovered cell before the barrier

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** The former holder, which was cut off during the recovery, wrote after the next acquisition.

**Cause.** The leader skipped `checkLeaseEpochs` for the steps of a transaction across groups.

**Fix.** `checkCommitStep` applies it to the part of the step.

**Cost.** Such transactions with a lease now wait for a recovery barrier, as others do.

**Test.** `TestDecideChecksEpochsOfItsLeases`.
