# Ends of leases after a recovery count as lost ends

**Open.** No fix was built.

**Found by** independent testing of the search for [dropped ends](recovered-lease-outlives-its-keys.md).

**Symptom.** A cell of leases was recovered without a loss while an unrelated region stayed down. Then 100,000 new leases with keys in another cell expired, and the nodes of the recovered cell restarted.
A live lease without a renewal since the recovery got `may have lost keys` for each later one. It kept its key.

**Cause.** `DroppedEnds` keeps only the highest end, and `selectSuspects` compares that with the start of the lost interval, so ends of the new epoch count. The unavailable cell keeps the recovery unannounced, so each new leader repeats the search.

| Possible fix | Obstacle |
| --- | --- |
| Ignore a bound above the lost interval | Unsafe. That bound may have replaced a lost end, so an ended lease would get confirmed renewals. |
| The cell of the keys stores its bounds when it learns of a recovery | New replicated state for each unannounced recovery, which splits and merges must carry. |
| The recovered cell stores the ranges whose search is complete | Likewise. |

**Test.** `TestKnownBugLeaseEndsAfterRecoveryCountAsLostEnds`. With 1,000 ends instead of 32,769, the renewal is confirmed.

**Since 0.6.** A recovered cell now renews no earlier lease, which replaces this mechanism and its tests. See [Lineages](../lineages.md).
