# Cuts held a part of one large etcd deletion

**Found by.** Independent review of the manual at a6f3282a, and then reproduced.

**Symptom.** During one `DeleteRange` of 60,000 keys, a cut had 24,000 of their native rows. A namespace is one key group, of which a cut must have all of a write or none.

**Cause.** Above 10,000 keys or 32 MiB, each step deleted its rows at its own revision of the cell. Only etcd reads hid a pending write.

**Fix.** From `FeatureLevelCorrectedApply`, the first step takes an intent on the namespace, and all later steps write late versions at its revision. The mechanisms of transactions across cells then cover
reads, feeds, checkpoints, splits, merges and recoveries. The intent never aborts: its cleanup executes the steps, also in a namespace that is discontinued, is being deleted or has no record.

- The state row, and a key that is put and deleted, get several versions at one revision. The history already kept the last of those, and its model tests now include late ones.
- The last step writes the state row and the last event again at its own revision, because the age of events counts from there.
- A page of changes collected all late versions of a revision before it was shortened. It is now shortened while it grows.
- A replica that has applied a step within 5 s refuses with `ERROR_REASON_ETCD_DELETION_RUNNING`, which restarts the timeout of the Go client. A watch gets updates with `queued`.

| Rejected option | Reason |
| --- | --- |
| Keep the reported position of the cell below the first step | Tried: default scans and backups failed as lagging on 2 cores. It also delays the other keys of the cell, and leaves reads as of a time and feeds unchanged. |
| Delete the native rows in the last step | By estimate about 2 s for a million keys, in which no cell of the event loop runs. |
| Let a snapshot within the steps read the state before or after them | A scan at a cut, and the changes since, would no longer add up to the next cut, and a pin would need a second position. |

**Cost.** Native reads of the namespace wait for the last step, and gets and lists are refused at their timeout. For a million keys on three shared cores that took 15 s, after which a scan, a backup, `changes` and a watch all completed.
The cell collects no history above the first step until then. A recovery during the steps starts the lost interval of the namespace at the first.

**Test.** `simulation.TestSnapshotsHoldAllOfEtcdDeletion`, `cell.TestNamespaceStepsHaveOneCellRevision`, `cell.TestInterruptedNamespaceStepsKeepTheirCellRevision`,
`cell.TestNamespaceStepsOfStoredLogKeepTheirRevisions`, `history.TestLateVersionsOfManySteps`, `client.TestScanOutwaitsRunningEtcdDeletion`, `simulation.TestOnlyProgressingEtcdDeletionIsReportedAsRunning`.
