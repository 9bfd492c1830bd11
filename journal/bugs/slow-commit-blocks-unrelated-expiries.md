# A write during an outage blocked later expiries

**Found by.** Independent testing of the lease fixes at 6ef1ecb.

**Symptom.** A put was in flight during a pause of 20 s. A later key with a TTL of 3 s then existed for 18 s.

**Cause.** The outage counted as skipped time and as a commit delay, and the scan for due records ended at the delayed one. Merges of close ranges also
passed the longest delay on to all later deadlines while commits were slow.

**Fix.** The scan passes delayed records, the leader subtracts the outage from the delay, and ranges merge only if their delays are similar or their
number is at its limit. A cap on the delay was rejected, because it would shorten the TTL of a commit that is slow without an outage.

**Cost.** The leader subtracts a lower bound, so a record that was in flight can expire up to about 3 s late, or later if it spanned several outages.

**Test.** `TestDelayedRecordBlocksNoLaterExpiry`, `TestOutageDuringCommitDelaysExpiryOnce`, `TestLongCommitDelayDoesNotSpread`.
