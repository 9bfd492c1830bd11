# A recorded run with a recovery was inconclusive by chance

**Found by:** a run of `TestLastDiskRecoversRootAndCells` on a busy machine.

**Symptom:** The test failed without a violation, with 1 of the 2 required ordered watches, although 5 had succeeded.

**Cause:** `WaitForCoverage` counted all requests. `Verify` omits those that a recovery has affected.

**Fix:** The wait uses the counts of `Verify`. The minimums are unchanged.

**Cost:** Such a run may be a few seconds longer.

**Test:** `TestLastDiskRecoversRootAndCells`, by chance only.
