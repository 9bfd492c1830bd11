# One slow commit delays the expiry of later keys (open)

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** After a pause of 1.8 s with 1,000 different TTLs in flight, later keys were deleted 2.3 s after their deadlines.

**Cause.** Above 64 ranges of commit delays, the closest merge. A later deadline within a merged range gets its delay.

**Fix.** None yet. Exempting records above the last delayed revision was rejected: an increment or an attachment raises the revision of a record and keeps its
deadline, so that record would expire early. Without commit delays, every slow commit would shorten a TTL.

**Cost.** An expiry can be late by the length of the slow commit, until the longest of its TTLs has passed.

**Test.** `TestKnownBugSlowCommitDelaysExpiryOfLaterKey`.
