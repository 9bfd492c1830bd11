# A cluster on older copies of its directories served the older state

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** All nodes started on copies, and the writes since those copies were missing. Two older copies and an intact voter that had been down did the same.

**Cause.** A copy took its floors from the replies of all voters. That covers a committed entry only if one of its holders is intact, which is certain only while
the copies are a minority.

**Fix.** An admission reply states whether its sender is a copy that has neither recovered nor been confirmed. No copy is admitted while those form a majority.
Nothing on a copy of a stopped node shows whether the original ran again, so only an operator can end the wait, with the file `CONFIRM_COPY`. A flag was rejected:
it needs a restart, and one that stays in a service file confirms the next copy. The node renames the file to its own inode and birth time, so it lasts across
restarts, but not into another copy. Waiting copies leave no stamps, so the original directories can return.

**Failed attempt.** The first rule also stopped the copied source of a recovery, which is its only voter. `recover --accept-data-loss` now counts as its confirmation.

**Cost.** Moving a majority of a group at once needs one more step. So does every restart of a majority on a file system whose inode numbers change between mounts.
A node looks for the file twice a second. Earlier releases drop the reply of an unconfirmed copy, with a warning. Block-level copies
[stay undetected](block-rollback-without-witness.md).

**Tests.** `TestClusterOnOlderCopiesServesNothing`, `TestMajorityOnOlderCopiesServesNothing`, `TestConfirmationHoldsForOneCopy`,
`tests.TestClusterSurvivesStartOnOlderCopies` and the script `admission/copied_majority`.
