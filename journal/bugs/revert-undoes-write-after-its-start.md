# A revert deleted writes that began after its start

**Found by.** Independent testing of reverts with clock offsets at a6f3282a.

**Symptom.** Through a region whose clocks were 0.5 s ahead, a revert deleted a key that was put after it had printed its start.

**Cause.** The start was reported before the cells had reached it, so later writes got revisions below it.

**Fix.** `Gateway.SeparateWrites` reads the revision of each cell linearizably, takes the highest one or the time, and advances every cell to it before the first response.

**Cost.** A revert without `--from-*` needs the leader of each cell, also as a dry run. It waits up to about 1 s if a cell is ahead of the time.

**Tests.** `tests.TestRevertStartSeparatesEarlierAndLaterWrites`, `TestSeparatingTimeOrdersWritesOfAllCells`.
