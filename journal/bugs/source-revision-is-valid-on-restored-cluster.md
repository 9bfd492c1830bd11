# A revision of the source is a valid time on a restored cluster (open)

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** If the target was created before the source wrote revision R, a read as of R returns the target's state of that time, and a watch from R
continues. In its first retention window, a cluster that 33a7810 created does the same for [earlier times](times-before-creation-read-as-empty.md).

**Cause.** A revision is a time, and names no cluster.

**Why it is open.** The request is identical to that of a client of the target, for which the answer is correct. Expiring all times before a restore
would delete that client's history and pins, and would miss what the source writes afterwards. For a cluster of 33a7810, the root has no safe creation
time: a write can precede the first cut by any interval, and a later bound would expire retained history. Deriving one from the oldest revision of
every cell was not built. The Go client stays with one cluster, so the risk is with stored revisions and etcd clients. Restore into a cluster that was
created after the source stopped.

**Test.** `tests.TestKnownBugRestoredClusterAcceptsRevisionOfSource`.
