# A second restore of the same copies gave cut numbers a second meaning

Found by independent testing of the [fix for confirmed copies](confirmed-copy-gives-cuts-second-meaning.md). Cut 1,000,000,000,004 read two values.

**Cause.** Both restores took the next epoch of the copies, and so the same first cut.

**Fix.** On copies, the first cut of the epoch is higher by one for each 2 ms since 2026. That exceeds the rate of cuts.

**Cost.** None. The IDs of nodes and principals that the first restore has added [can still repeat](restores-of-copies-from-before-upgrade-repeat-cut-numbers.md#open-ids). [Other recoveries](second-root-recovery-reuses-cut-numbers.md) got the offset later.

**Test.** `TestLaterRestoreOfCopiesStartsAtHigherCut`.
