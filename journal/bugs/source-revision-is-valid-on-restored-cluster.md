# A revision of the source was a valid time on a restored cluster

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** If the target was created before the source wrote revision R, as a standby is, a read as of R returned the target's empty state of that time, and a watch from R
continued. In its first retention window, a cluster that 33a7810 created did the same for [earlier times](times-before-creation-read-as-empty.md).

**Cause.** A revision is a time, and names no cluster.

**Fix.** A manifest names its cluster. Before the first row of a whole restore into another, empty cluster, `Bulk.BeginRestore` stores the current time as `restored_at` in the directory,
from `FeatureLevelExtendedState` on. The check of `created_at` then refuses every earlier time. Nothing is collected, so the target's own cuts stay readable. A pin of an earlier time lowers
the bound, because it promises to stay readable. The field is separate from `created_at`, which also bounds the clock of a starting node.

**Cost.** One change of the root, so such a restore needs its majority even with `--skip-settings`. The target's own earlier times are refused too.

**What remains.** A request with a revision that the source wrote after the restore began is identical to that of a client of the target, for which the answer is correct. So is one with a cut
number. A restore of a prefix sets no bound, because the other keys need their history. Nor does a backup of a30d092 or earlier: it may be the cluster's own, and then its history may hold the only
copy of later writes. A restore that cannot set the bound on every node [is refused](restore-succeeds-without-expiring-times.md), unless the operator allows it.

Cut numbers were examined again, without an attempt in code. Expiring the cuts that the target had before the restore would not suffice, because it later publishes every higher number
of the source itself. Its numbers would have to jump past those of the source, which are unknown after the backup.

**Tests.** `root.TestRestoreTimeStaysBelowPinsAndNeverFalls`, `tests.TestRestoredClusterRefusesRevisionOfSource`, `tests.TestRestoreNamesWhatItCouldNotSet`, `simulation.TestKnownBugIsolatedNodeReadsTimesBeforeRestore`, `tests.TestKnownBugRestoredClusterAcceptsLaterRevisionOfSource`,
`tests.TestKnownBugRestoredClusterAcceptsSnapshotsOfSource`.
