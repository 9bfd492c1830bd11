# A TTL that started in excluded future time expired early

**Found by** a run of `TestRandomFaults` with seed 501069 at 481bd20e.

**Symptom.** After two outages in a row, a lease expired 470 ms before its TTL had passed since its commit.

**Cause.** A leader can exclude up to a second of future time. `newDeadline` subtracted that time from a new deadline, and the cell did not exclude a following outage or step within it again. The lead in that seed was spurious too: `highestAfterRevision` rose although the proposal had failed.

**Fix.** A new deadline starts at the end of the excluded time. It needs `FeatureLevelCorrectedApply`. `highestAfterRevision` rises only with a successful proposal.

**Cost.** Such a TTL ends up to 1 s late.

**Test.** `TestTTLThatStartsInExcludedTimeIsNotShortened`, and `TestCommandOfRelease04SubtractsExcludedFutureTime` for old logs.
