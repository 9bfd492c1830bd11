# After a merge, two holders of one lock both wrote

**Found by** independent testing of leases at a6f3282a.

**Symptom.** Two takeovers from one lease were unfinished in adjacent cells, which then merged. The former holder of one lock went on writing after its successor had acquired it.

**Cause.** Step 7 closes the fences that were closing at the revision of a rejection. That proves an earlier rejection only within one log, and the merge kept the revisions of both.

**Fix.** The merge restarts each closing at its own revision (`State.RestartClosings`). It needs `FeatureLevelCorrectedApply`.

**Cost.** A takeover that spans a merge repeats its steps once.

**Test.** `TestRejectionBeforeMergeClosesNoFenceOfOtherCell`, which also replays entries without the flag.
