# An etcd Txn that changed nothing returned half of a later one

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A compare-and-swap that lost, and read over 8 KiB, returned rows of two revisions in 129 of 293 responses.

**Cause.** Operation N of a write reads at position N of the next revision, also in its later pages. If the write changes no key, another write takes that revision.

**Fix.** The node limits each remainder to the revision of the response (`limitSnapshots`). That needs no feature level, and also corrects stored results.

**Cost.** None.

**Test.** `etcdapi.TestTxnWithoutChangeReadsNoLaterWrite`.
