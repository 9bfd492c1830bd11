# A recovered lease took renewals after the earlier epoch had deleted its keys

**Found by** independent testing of recoveries at a6f3282a.

**Symptom.** A cell of leases was recovered while it was only cut off, together with the cell of a key. After the heal, a renewal succeeded and the key was gone.

**Cause.** The recovered cell confirmed renewals once the cells of the keys knew of the recovery. It never asked whether they had already released the lease.

**Fix.** A cell records the ID and the end of each lease whose keys it deletes (`leasing.ReleasedLeases`). After announcing a recovery to a cell, the recovered leader reads the ends in its lost interval and repeats them. Only then does it confirm renewals of the leases with keys there. It needs `FeatureLevelCorrectedApply`.

**Beyond the record.** It is bounded, at 32,768 ends. Eviction takes the older half of the largest class of one region, one kind of end and one order of lifetime, so the turnover of locks displaces no session.
The cell keeps the highest evicted end of each region and lifetime (`leasing.DroppedEnds`).
If that is above the start of the lost interval, the recovered leader checks each earlier lease that is young enough for that lifetime, whatever its ranges. A key from the earlier epoch proves that the lease was not released there. Any other lease gets
`MayHaveLostKeys`: its renewals take effect and are never confirmed. The search therefore ends no lease and deletes no key.

A split, a merge, a failover or another recovery repeats the search, when the holders may have replaced their keys. The first confirmed renewal therefore stores `ConfirmedRevision` in its lease, and the apply of a mark ignores such a lease.

**Failed attempts.**

| Design | Result |
| --- | --- |
| Use the hashed `endRevisions` | It cannot name a lease. |
| End each lease without a key (b8b01497) | Independent testing showed that a repeated search ended live leases whose keys were rewritten and whose renewals were confirmed since. Removed. |
| Keep each end until all replicas of its lease have it | Not built. One dead voter or mirror would make the record, and each checkpoint of the cell of the keys, grow without a bound. A removed replica or a kept checkpoint can also be a source. |

**Cost.** Up to 768 KiB of memory and about 400 KiB of checkpoint state in a cell with a high turnover of leases, in cell state format 7, and 9 bytes in each lease from before a recovery. After a recovery, the first confirmed renewal takes two more round trips to the cells of its keys.
After an eviction of a lost end, a live lease of such an age is marked too if it has no key in that cell. After a merge of that cell, or the eviction of a partial release, all of them are.

**Test.** `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated`, which used to require the renewal of that lease. `TestOnlyCorrectedReleaseRecordsItsLease` covers old logs.
`TestRenewalIsUnconfirmedAfterCellOfItsKeyHasDroppedItsEnd` covers the eviction and each repetition of the search, and `TestKnownBugSearchSelectsLiveLeaseWithoutKey` the cost.

**Since 0.6.** A recovered cell now renews no earlier lease, which replaces this mechanism and its tests. See [Lineages](../lineages.md).
