# A reader and a writer both held etcd's `RWMutex`

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** With a cell boundary inside the prefix of the lock, both calls returned in 15 of 41,743 rounds.

**Cause.** Two cells gave the two keys one revision, and the recipe waits only for lower ones. Only `Mutex` and `Election` had a tie-break.

**Fix.** Each cell has a residue class modulo 16, and a transaction that may put a leased key takes the next revision of that class. The
root gives the child of a split the class whose nearest use is furthest away. With 15 classes, any 8 adjacent cells differ, and so do all
cells of a cluster with at most 15. Class 0 is for a child that its leader does not yet see in the directory, so it needs no root to accept
writes.

**Cost.** A command flag and a directory field, at `FeatureLevelStrictApply`. The leader decodes each transaction once more. It admits one
leased transaction per 16 µs, in bursts of 256, so revisions can lead its time by 4 ms.

**Test.** `TestNearbyCellsWriteLeasedKeysAtDistinctRevisions`, `TestRevisionClassesAreStableAndDifferBetweenNearbyCells`.

**More than 8 cells.** The key of a writer, `PREFIX/write/TIME`, names the prefix of its lock. Its transaction now has the tie-break of
`Mutex`: if a smaller key was created at the same revision, it is deleted and created again. Readers sort below writers, and may tie with each
other. It costs a writer one more read of the prefix. `TestWriterOfRWMutexLeavesTiedRevision` shows it.

For other locks, distant cells [could still tie](etcd-transactions-of-distant-cells-share-revision.md).

**What remains.** The keys of a lease are still deleted at several revisions. One revision would need an atomic commit across cells, in which an unreachable
cell blocks reads and writes of the reachable ones: a reachable cell could pass no revision until it knew whether the deletion is below it.
That contradicts the promise that cells with a majority keep accepting writes, so it follows from the design. Within a cell, the batches bound the time for which one entry stops all other work.
