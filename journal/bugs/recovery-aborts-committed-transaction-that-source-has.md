# A recovery aborted an acknowledged transaction that its source had

Found by independent testing of recovery at a6f3282a. A region lost power just after a transfer, and two disks did not return. The balances ended as 130 and 100.

**Cause.** The commit index reaches the disk only with later entries, so the source replayed the Decide as uncommitted. The loss entry preceded it, and each vote before a lost interval is stale.

**Fix.** A new form of the loss entry (`FeatureLevelCorrectedApply`) marks its interval as deferred. Reads of history see it at once, and commands only once the revision has passed it
(`listPastLostIntervals`). Logs with the earlier entry replay as before.

A tail that a later leader has replaced must not get the results of its own epoch, because that leader has given them to other writes. The source cannot see that leader. It does know
that it has acknowledged nothing of a tail that it has proposed since its own start, and then defers nothing. [One case remains](replayed-etcd-write-reuses-acknowledged-revision.md).

**Cost.** A few bytes for each interval in checkpoints and in the directory.

**Tests.** `TestReplayedDecideGetsResultOfItsEpoch`, also for the earlier entry, and `TestRecoveryKeepsDecisionInUncommittedTail`.
