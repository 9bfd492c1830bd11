# A lost interval ended before the lost writes

- **Found by:** Independent testing of clocks at 7bd288b.
- **Symptom:** A region whose time was 20 s ahead was cut off and destroyed. A lost put was 17 s above `lost_through`, a later put got a lower
  revision, and a read as of the lost revision changed.
- **Cause:** The interval ended at the time of the root.
- **Fix:** The root records by how much the positions of each range lead its time, and adds that lead. A delayed report lowers it only slowly. The
  highest lead ever seen was rejected, because it would move revisions ahead long after the clocks were corrected.
- **Cost:** A new field of the root state at the new feature level. While any range leads by over 500 ms, each cut takes a search for each range.
  The new revisions are ahead of the surviving region, and a deadline is compared with them. Writes therefore time out until the lead is below their timeout.
- **Test:** `TestRecoveryOfCellWhoseTimeIsAhead`.
- **Limits:** A lead that arises while the region reaches no survivor, as by a restart with wrong wall clocks, cannot be known: the survivors are in
  the same state for every size of it, so any end that they choose is too early for some lead. The region would have to limit its own revisions to a
  bound from the root, and then refuse writes in a long partition, which the guarantees forbid (see [the end of a lost interval](../lost-interval-end.md)).
- **Failed attempt at that limit:** Every interval ended 60 s later. That covered the lead of 20 s in the test, but `TestDestroyedRegionIsRecoveredFromMirrors`, whose clocks are
  correct, failed in both seeds with revisions 59 s ahead of true time. Such a cell [refuses writes](recover-refuses-dead-region-whose-time-was-ahead.md) for about the
  length of the margin after every recovery, and a longer lead is still missed.
