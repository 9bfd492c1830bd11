# `restore --rate` ignored leased rows

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** 100 leased rows took 0.1 s at `--rate 10`.

**Cause.** Their path had no limiter.

**Fix.** It shares that of the batches.

**Cost.** None.

**Tests.** `tests.TestRestoreRenewsItsLeasesAndLimitsTheirRows`.
