# A recovered root pinned a collected cut

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** `pin create` succeeded, and every read of the pin failed as expired.
- **Cause:** The lost root had raised the floors, and the cells had collected their history. The source had the older floors.
- **Fix:** The first entry with a time after the recovery records the start of each retention window. No new pin may be below that, unless another pin
  has the same snapshot. Raising the floors themselves was rejected, because it would delete history that is usually intact.
- **Cost:** After a long outage, a snapshot that is older than its window may be readable and yet cannot be pinned. The root state has new fields at
  the new feature level.
- **Test:** `TestRecoveredRootPinsNothingThatLostRootMayHaveCollected`.
- **Second fix:** That bound is too low if the lost root had also shortened a window, or deleted a pin of the same snapshot. The directory now has the
  time of the recovery, and `CreatePin` reads one row of each cell at every position before it. Refusing such pins outright was rejected, because
  backups of older pins would fail. The read makes those pins depend on their cells (`TestRecoveredRootPinsNoSnapshotOfLostPinDeletion`).
- **Limits:** One replica of each cell is read, and only by a node that has learned of the recovery. A pin whose deletion was lost is listed again, and
  its reads may fail as expired.
