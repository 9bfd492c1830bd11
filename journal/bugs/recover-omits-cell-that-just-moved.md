# `recover` omitted a cell that had just moved

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** A cell stayed unavailable after the loss of the target of its move, and `recover` said that it had a majority.
- **Cause:** The directory still named the old voters. Their nodes answered without a replica, which counted as a split that they were about to apply.
- **Fix:** Each report has the node's tombstones, whose memberships count when the newest one is selected.
- **Cost:** Larger reports.
- **Test:** `TestTombstonesRevealMoveToSilentNodes`.
