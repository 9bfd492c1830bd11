# The restore of a backup opened an emptied namespace without keys

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** A backup between `recover --allow-empty` and the restore named the closed namespace. Its restore opened that as an empty store, after which no earlier backup could be loaded.

**Cause.** The record of the namespace is open, and a namespace without rows looked like one that was never written.

**Fix.** A list derives `was_emptied` from the lost intervals in the directory, so it needs no answer of the cell. A backup omits, and reports, such a namespace without a state row in the snapshot, and one whose load had not ended there.

**Cost.** One new field of the API. The backup still exits 0, because it lacks nothing that the cluster has. The backup command of 0.4 does not read the field.

**Open.** The command of 0.4 still writes such a backup, and the restore does not notice that. The script of this name in `tests/knownbugs/testdata` shows it.

**Tests.** `TestBackupOmitsNamespacesThatAwaitRefill`, `TestGetEmptiedThrough`.
