# A deferred copy kept a recovered cell from accepting writes

**Found by** independent testing of recoveries at 22cccfe.

**Symptom.** One node had lost its disk, and another ran on an unconfirmed copy. After a recovery of the root and of one of two cells, both kept a single voter, and puts failed.

**Cause.** The copy admits no replica while a silent voter of the other cell may be a copy too. The source added its voters in one change, which is cancelled after 10 s if any new
replica is silent. Each repetition selected the same nodes.

**Fix.** After a cancelled change, a single voter adds one voter at a time, and takes the planned nodes in turn. That covers any cause of a silent replica.

**Cost.** Writes resume after one or two cancelled changes, 10 s each. The group has two voters until the copy is confirmed or the other cell is recovered. Each zone still has one
planned node, so a group stays at one voter if those of all other zones are silent.

The rules in `full-learner-blocks-writes-of-recovered-cell.md` have since replaced this fix and its limits.

**Test.** `TestRecoveredCellGrowsWithoutDeferredCopy`.
