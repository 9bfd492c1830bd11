# The history of a key began with a delete that nobody had made

**Found by** a run of `TestRandomFaults` with seed 1201809 at 493c29e1. The code is that of release 0.4.

**Symptom.** A history that was read during a merge showed a collected delete 11 s before the first put of its key.

**Cause.** An empty page had ended at a position that the merged cell no longer had. A replica must then assume that the reader has received a put last.

**Fix.** The node that serves the call knows what it has sent, and omits a collected delete that follows no put.

**Limit.** A call with `after_revision` does not say what its reader has received, so it can still start with one.

**Cost.** None.

**Test.** `feed.TestHistoryHasCollectedDeleteOnlyAfterPut`.
