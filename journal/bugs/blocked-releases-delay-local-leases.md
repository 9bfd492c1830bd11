# Blocked releases delayed local leases

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** While 20,000 ended leases waited for a cut-off region, the keys of local leases were deleted up to 38 s late.

**Cause.** Each blocked release held one of the node's 1,024 slots for 2 s, and a newly ended lease waited for the rotation through all others.

**Fix.** Capacity is per cell, and a cell whose last release has failed gets one at a time. A leader offers newly ended leases before its rotation. A postponed lease that is
no fence still deletes its keys in the available cells. The node remembers those cells only to avoid repetitions: the release that removes a lease has itself reached all its cells.

**Cost.** About 100 bytes for each finished cell of a blocked lease. A lease whose first attempt fails or is postponed waits for the rotation, which covers 1,024 leases per tick.

**Tests.** `TestBlockedReleasesDelayNoLocalExpiry`, `TestBlockedReleasesAreBoundedAndDelayNoOther`, `TestBlockedLeaseReleasesAvailableCellOnceUnlessItIsFence`.
