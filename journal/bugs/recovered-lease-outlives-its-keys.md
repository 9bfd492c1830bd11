# A recovered lease took renewals after the earlier epoch had deleted its keys

**Found by** independent testing of recoveries at a6f3282a.

**Symptom.** A cell of leases was recovered while it was only cut off, together with the cell of a key. After the heal, a renewal succeeded and the key was gone.

**Cause.** The recovered cell confirmed renewals once the cells of the keys knew of the recovery. It never asked whether they had already released the lease.

**Fix.** A cell records the ID and the end of each lease whose keys it deletes (`leasing.ReleasedLeases`). After announcing a recovery to a cell, the recovered leader reads the ends in its lost interval and repeats them. Only then does it confirm renewals of the leases with keys there. It needs `FeatureLevelCorrectedApply`.

**Beyond the limit.** A cell cannot know when an end has reached every mirror, so the record is bounded, at 32,768 ends. Eviction takes the older half of the largest class of one region and one kind of end, so the turnover of other regions does not displace the expiries of a lost one. An evicted end was not repeated at first, so the bug remained.

A cell now keeps the highest evicted end of each region (`leasing.DroppedEnds`). If that is in the lost interval, the recovered leader goes through its leases with a range in that cell. A release deletes all
keys of a lease, so one key from the earlier epoch proves that the lease was not released. Every other lease ends. That proof fails if the lease still had keys at the eviction, or if the cell has merged with one
that may lack the release. The summary records both cases, and all those leases then end.

**Failed attempts.** The hashed `endRevisions`, and any Bloom filter of a fixed size, is saturated by the ends that cause an eviction. Neither was built.

**Cost.** Up to 768 KiB of memory and about 400 KiB of checkpoint state in a cell with a high turnover of leases, in cell state format 7. After a recovery, the first confirmed renewal takes two more round trips to the cells of its keys.
After an eviction in the lost interval, it takes one read for each lease, and a live lease whose holder has deleted or rewritten its keys in that cell can end too. No renewal of it was confirmed since the recovery, and its holder learns of the end.

**Test.** `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated`, which used to require the renewal of that lease. `TestOnlyCorrectedReleaseRecordsItsLease` covers old logs, and `TestRecoveredLeaseEndsAfterCellOfItsKeyHasDroppedItsEnd` the eviction.
