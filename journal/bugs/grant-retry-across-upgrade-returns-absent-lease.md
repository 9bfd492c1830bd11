# A grant that was retried across an upgrade returned an absent lease

**Found by** independent testing of upgrades at d19b0e8.

**Symptom.** The first attempt preceded the upgrade of the last node, and the retry followed it. From 7bd288b, the retry acknowledged an ID that did not exist. From 7437957 it was `INVALID`.

**Cause.** The hash in the ID [changes with `FeatureLevelCheckedState`](grant-with-earlier-request-id-revalidates-token.md), and the stored result of the first attempt answered the other ID.

**Fix.** Unless it is marked as a first attempt, a grant with a request ID first reads the ID of the other hash, and uses it if that lease was granted within two minutes before the deadline.

**Cost.** One read in the cell of the lease for such a grant. The read misses a first attempt that is still in flight when the level changes, or whose lease has already ended.

**Test.** `TestGrantRetryAfterUpgradeReturnsFirstLease`.
