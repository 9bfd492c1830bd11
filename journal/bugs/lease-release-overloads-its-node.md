# Releases overloaded their node

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** After 300 splits, the expiry of 3,000 leases with two keys each took over a minute and 2 GiB.

**Cause.** Each lease had [recorded its whole former cell](lock-waits-for-unrelated-region.md), and the limit of 1,024 counted leases, not their operations.

**Fix.** Leases record exact keys. `releaseLimiter` counts the operations in flight by cell, weighted by the cell count of their release. From 4,096 operations on a node,
only cells with fewer than 16 get a further release.

**Cost.** Few leases with keys in hundreds of cells are released at once. A revocation call is not counted; only the limits on calls bound it.

**Test.** `TestBlockedReleasesAreBoundedAndDelayNoOther`.
