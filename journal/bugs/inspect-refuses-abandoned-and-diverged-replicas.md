# `inspect` refused the replicas that `recover` named

**Found by.** Independent testing of [kept checkpoints](recover-ignores-and-deletes-restored-replicas.md).

**Symptom.** It exited 2 for an abandoned or diverged replica, and printed no row of a copy, whose writes were in the WAL.

**Cause.** It required a parent directory named `fenced`, and read only the checkpoint.

**Fix.** It opens a path as a recovery does, and applies the WAL of an abandoned disk ID to a private copy of the cell. The checkpoint of a running replica is
still refused.

**Cost.** With a WAL, it loads the rows of the cell into memory.

**Test.** `TestAbandonedReplicaHasKeysOfMergeInItsLog`.
