# A recovery dropped the upper half of a split that the root lacked

**Found by** independent testing of recoveries at f5ada475, in two ways. Release 0.4 has both.

**Symptom.** `recover` reported the whole range as recovered, and `status` was healthy. The keys above the split then failed for good with `the cell does not own key`.
The source was either a fenced replica that `--replace-source` had selected, or a follower whose apply was paused before the split during the first command.

**Cause.** The root refuses a split from before a recovery of its cell. The next plan took the range of the source as it was, without comparing it with that of the cell.

**Fix.**

- The survey reports a committed split that is not applied, and makes a replica without a leader drain its backlog. The plan waits, so the root records the split first, and the history is kept.
- No replica that is narrower than its cell is selected. The root refuses such a plan from `FeatureLevelCorrectedApply` on, and `MatchesRecovery` refuses the start.
- A replica that ends at a lost split becomes a kept checkpoint at once, like its child, even if a recovery names it as the source. The plan waits for both, and joins them as it does after a merge.

**Cost.** On the last path the lost interval includes all earlier history, as for each fenced checkpoint. An older replica with all keys takes precedence over the two halves, with its longer lost interval.
Until the upgrade is complete, no kept checkpoint is used, so such a cell has no source. A cell that an earlier release has already narrowed is not repaired. The child is in `fenced/`, for `inspect`.

**Tests.** `TestReplacedSourceKeepsBothHalvesOfUnrecordedSplit`, `TestRecoveryWaitsForSplitOfPausedSource`, `TestSourceThatSplitsAfterSurveyKeepsBothHalves` and `TestRootRefusesSourceThatLacksKeysOfItsCell`.
