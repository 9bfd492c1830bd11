# An offset of 2.4 s between regions stops transactions across them (open)

**Found by** independent testing of transactions at c0cc2282. Release 0.4 has it too. The manual promises writes across regions up to an offset of 5 s.

**Symptom.** With one region 2.4 to 4 s ahead, transactions on idle keys of two regions time out. Writes of one group pass.

**Cause, from the code and the errors.** The Decide waits at a home that is behind until the revision of the vote is at most 1 s ahead, which outlasts its step. A home that is ahead refuses a vote that is
over 2.5 s behind it, because [the end of a lost interval](cross-cell-txn-never-commits-on-slow-disks.md) relies on that bound.

**Fix.** None was attempted. The second limit is a safety rule, so both directions need a bound on a vote that compares no clocks of two regions.

**Test.** `TestKnownBugClockOffsetBelowSkewLimitStopsTxnsAcrossRegions`.
