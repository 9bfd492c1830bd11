# A backup named the empty successor of a deleted namespace

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** A backup from before `namespace delete` and `namespace create` was restored as an open, empty namespace. Its keys were under an unnamed prefix, and both commands exited 0.

**Cause.** The names come from the current directory, and the rows from the snapshot.

**Fix.** The backup finds the namespaces of its snapshot by their state rows. If one has no name, it prints its prefix, exits 1, and omits each empty namespace that is newer than the snapshot. `namespace create --adopt` opens the restored rows.

**Cost.** A cluster with unnamed rows has incomplete backups until those are adopted. The earlier name and grants are not restored, because the directory keeps no history.

**Tests.** `tests.TestBackupOmitsLaterNamespaceAndKeepsLeaseWithoutKeys`.
