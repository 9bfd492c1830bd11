# A recovery of the root dropped pins that its source had in its log

**Found by** a review of the entries that start an epoch at c5dc526, and reproduced on the state machine of the root.

**Symptom.** The source lost an acknowledged pin of an old cut, and the copy of a pin, if it did not know that their entries were committed. It still applied the deletion of the original. If it dropped a
pin of the latest cut, a second creation of that name, which had failed, gave the name another snapshot.

**Cause.** The source dropped every uncommitted creation without a time, because it drops the uncommitted cuts.

**Fix.** It drops only the pins whose cut it may lack: those of the latest cut, or of a cut above its last committed one. It also drops their copies, and later creations of their names until a deletion.

**Cost.** None. Only the selection of entries has changed, so every release applies them.

**Test.** `state.TestRecoveryKeepsUncommittedPinsOfCommittedSnapshots`. [Other pins](root-recovery-deletes-pinned-history.md) are still lost.
