# The restore of a prefix expired the history of a live cluster

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** A backup with a retention of 3 s was restored into a cluster with a window of 30 days. Ten seconds later, earlier cuts were unreadable.

**Cause.** A retention was kept only if a rule of the target with the same or a shorter prefix set one.

**Fix.** In a live cluster, each planned retention is compared with the effective one of its prefix. A shorter one is omitted, and named.

**Cost.** An operator who needs the shorter retention sets it by hand.

**Tests.** `tests.TestPrefixRestoreKeepsHistoryAndAccessOfLiveCluster`.
