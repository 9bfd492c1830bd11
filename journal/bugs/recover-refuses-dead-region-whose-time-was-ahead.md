# `recover` refused a dead region whose time was ahead

- **Found by:** Independent testing of clocks at 7bd288b.
- **Symptom:** For as long as the offset, `recover` exited 4 and said that the cell still reported to the root.
- **Cause:** Silence was the time of the root minus the position, which is from another clock.
- **Fix:** For a range whose positions lead, the root records when they last rose, on its own time.
- **Cost:** The same state bounds the lost interval, so there is no further cost.
- **Limits:** Writes to the recovered cell still time out until the time of its new region is within their timeout of its revisions.
- **Test:** `TestRecoveryOfCellWhoseTimeIsAhead`.

**The limit is open** (`TestKnownBugRecoveryOfRegionWithTimeAheadBlocksWrites`). New revisions must exceed the lost ones, or a fencing token and a position would get a second meaning.
A cell rejects a write whose deadline is below its revision, because it may have dropped the result of an earlier attempt (I9). Accepting these writes needs deadlines on a time of the
cell that all retries agree on, or results that are kept on a second clock. Both change what applying an entry does and the stored results, and neither was built.
