# Confirmed copies lost the upper half of a splitting cell

**Found by.** Independent testing of confirmed copies at ae64f4ee, as a cell without a leader. The simulation of that case showed the loss, and real processes confirmed it.

**Symptom.** All nodes stopped while a split was in the logs of a majority, and no disk had its child. After `CONFIRM_COPY`, the cell had no leader. After a second recovery, automatic or manual,
it served only the keys below the split. The others stayed unavailable, and `status` had no warning.

**Cause.** The inspection of a copied replica reads no records, so it cannot tell whether a key group or an intent has rejected a split. It assumed so unless the child existed.
The source then loaded, applied the split, and no longer matched the plan. The root refused that split as older than the recovery, and the second plan took the narrower range.

**Fix.** If the committed log has a split, the inspection applies that log to a temporary copy of the cell. The root records the split before any plan, and one plan recovers both cells.

| Option, on paper | Why not |
| --- | --- |
| Repeat the automatic recovery until the source starts | It makes the second plan, which drops the upper half. |
| Assume that each split succeeds | The root could record a split that never happened, inside a key group. |

**Cost.** Such an inspection reads the whole cell, and needs its memory for that time. The replica is not loaded then.

**Tests.** `TestConfirmedCopiesRecoverBothHalvesOfSplittingCell` and `TestConfirmedCopiesRecoverUnsavedChildOfChild` fail without the fix.
`TestConfirmedCopiesRecoverChainOfSplits` stops at other points of two splits, and passes without it.
