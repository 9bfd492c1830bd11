# etcd's `STM` failed at its default isolation

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** The second read of a transaction was `UNIMPLEMENTED`.

**Cause.** `STM` sends it as a `Txn` with a range at a past revision.

**Fix.** A `Txn` that holds only such ranges is served from history.

**Cost.** None.

**Test.** `TestEtcdAPIResponseDetails`.
