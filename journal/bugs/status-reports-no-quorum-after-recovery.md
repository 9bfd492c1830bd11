# `status` reported no quorum after a recovery

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** `status` said that reads and cuts failed, while both worked on the only voter.
- **Cause:** The check assumed at least three voters, because a status omits those on retired nodes.
- **Fix:** It uses the number of voters in the membership. New warnings name the groups with one voter, and say that such a cell refuses writes.
- **Cost:** None.
- **Test:** `TestStatusNamesSingleVotersAfterRecovery`.
