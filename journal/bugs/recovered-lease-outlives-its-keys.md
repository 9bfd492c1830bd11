# A recovered lease took renewals after the earlier epoch had deleted its keys

**Found by** independent testing of recoveries at a6f3282a.

**Symptom.** A cell of leases was recovered while it was only cut off, together with the cell of a key. After the heal, a renewal succeeded and the key was gone.

**Cause.** The recovered cell confirmed renewals once the cells of the keys knew of the recovery. It never asked whether they had already released the lease.

**Fix.** A cell records the ID and the end of each lease whose keys it deletes (`leasing.ReleasedLeases`). After announcing a recovery to a cell, the recovered leader reads the ends in its lost interval and repeats them. Only then does it confirm renewals of the leases with keys there. It needs `FeatureLevelCorrectedApply`.

**Still open.** A cell cannot know when an end has reached every mirror, so the record is bounded, at 32,768 ends. Eviction takes the older half of the largest class of one region and one kind of end, so the turnover of other regions does not displace the expiries of a lost one. An evicted end is not repeated.

**Failed attempts.** Two designs were rejected before they were written. The hashed `endRevisions` cannot name a lease, and ending every lease without a key after an eviction would delete the other keys of live leases.

**Cost.** Up to 768 KiB of memory and about 400 KiB of checkpoint state in a cell with a high turnover of leases, in cell state format 7. After a recovery, the first confirmed renewal takes two more round trips to the cells of its keys.

**Test.** `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated`, which used to require the renewal of that lease. `TestOnlyCorrectedReleaseRecordsItsLease` covers old logs, and `TestKnownBugCellForgetsOldestReleasedLeases` the open part.

**Failed attempt beyond the limit (b8b01497).** A cell kept the highest evicted end of each region, and the recovered leader then ended each lease that had no key of the earlier epoch left there. Independent testing showed
that a split, a failover or a second recovery repeated that search later, and ended live leases whose keys were rewritten and whose renewals were confirmed since. Deleting those keys is worse than the bug, so the search was removed.
A correct one needs a durable record that it has run for each lease and range.
