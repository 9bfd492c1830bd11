# A TTL that was written just after the exclusion of a stall expired early

**Found by** a run of `TestRandomFaults` with seed 1201356 at 493c29e1.

**Symptom.** A lease whose grant took 10 s to commit expired 20 ms before its TTL had passed since that commit.

**Cause.** A report limits the grace period to the measured time since the first unreported write. The exclusion of a stall had moved the measured time back by 0.8 s between that write and the grant,
so the limit was negative, and 470 ms between two uncommitted entries counted against the TTL.

**Fix.** The cell keeps the lowest measured time of its unreported writes. It needs `FeatureLevelCorrectedApply`.

**Cost.** None measured.

**Test.** `cell.TestGracePeriodCoversWriteAfterExclusionOfStall`, which also replays the rules of 0.4.
