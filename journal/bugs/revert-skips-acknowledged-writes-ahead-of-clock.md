# A revert skipped acknowledged writes whose cell was ahead of the clock

**Found by.** Independent testing of backups and reverts at a6f3282a.

**Symptom.** After a put with `--after-revision` 0.9 s ahead, a revert exited 0 and left the later writes of that cell.

**Cause.** Its start was the time of its node, which was below their revisions.

**Fix.** `Gateway.SeparateWrites` reads the revision of each cell linearizably, takes the highest one or the time, and advances every cell to it before the first response.

**Cost.** A revert without `--from-*` needs the leader of each cell, also as a dry run. It waits up to about 1 s if a cell is ahead of the time.

**Tests.** `tests.TestRevertStartSeparatesEarlierAndLaterWrites`.
