# One slow commit delays the expiry of later keys

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** After a pause of 1.8 s with 1,000 different TTLs in flight, later keys were deleted 2.3 s after their deadlines.

**Cause.** Above 64 ranges of commit delays, the closest merge. A later deadline within a merged range gets its delay.

**Fix.** The cell stores the revision at which it last added a delay above 150 ms. A record above that revision gets at most 150 ms. An increment or an attachment raises the
revision of a record and keeps its deadline, so it raises the stored revision too if that record may be delayed. Adding the delay to that record instead was rejected: the leader may
be about to propose a longer one for the earlier deadline.

**Remaining limit.** A key can still get the delay of a range if another slow commit or such an increment follows its write, or if 1,024 delayed records are due before it.

**Cost.** A field in cell state format 4, and up to 1,024 look-ups in each scan for due records while a delay runs.

**Tests.** `TestSlowCommitDelaysNoExpiryOfLaterKey`, `TestIncrementKeepsCommitDelay`.
