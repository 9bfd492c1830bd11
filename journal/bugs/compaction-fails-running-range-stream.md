# A compaction failed a RangeStream that had run for over 10 s

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A stream of 60 unchanged rows ended as compacted after 29.

**Cause.** Only the age of the events protected the snapshot of a running read, and a stream cannot start again.

**Fix.** A page whose snapshot is purged is evaluated on the native history of the namespace, as of the first response (`continueFromSnapshot`). Holding back the purge would let a reader grow the history of each replica.

**Cost.** Such pages are read from disk. Beyond the retention the read still fails as compacted.

**Test.** `etcdapi.TestRangeStreamOutlastsCompaction`.
