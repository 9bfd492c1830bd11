# A delayed fenced write was applied after a recovery

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** A write had passed its lease check before the loss, and took effect after the next holder had the lock.

**Cause.** The recovery lost the record of the cells to which the holder had written, so no release closed them.

**Fix.** The second round of the recovery barrier makes all earlier checks stale in every cell, which needs no record. Until then, or for 70 s, a
recovered cell neither revokes nor releases an earlier lease, and tells no repair that one is absent. A fixed wait of 60 s would have stopped all
locks of a healthy cluster for that long.

**Cost.** Each node that leads a recovered cell commits one command in every cell. If a cell is unavailable, the keys of earlier leases stay up to 70
s longer.

**Test.** `TestDelayedWriteIsFencedAfterItsLeaseIsLost`.
