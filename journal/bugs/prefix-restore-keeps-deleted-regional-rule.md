# The restore of a prefix kept a regional rule that its source had deleted

Found by independent testing of the [fix for whole restores](restore-keeps-regional-rules-that-source-deleted.md). Keys below `r01/` were in r00, and were restored into r01 without a message.

**Cause.** Narrowing the enclosing rules to the prefix dropped the fact that the source had no region there, so nothing was planned against the rule of `init`.

**Fix.** The restore sets the effective region of the source on the prefix.

**Cost.** One more rule in the restored cluster.

**Test.** `TestPrefixBelowDeletedRegionalRuleKeepsItsRegion`.
