# The restore of a backup opened an emptied namespace without keys

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** A backup between `recover --allow-empty` and the restore named the closed namespace. Its restore opened that as an empty store, after which no earlier backup could be loaded.

**Cause.** The record of the namespace is open, and a namespace without rows looked like one that was never written.

**Fix.** A list derives `was_emptied` from the lost intervals in the directory, so it needs no answer of the cell. A backup omits, and reports, such a namespace without a state row in the snapshot, and one whose load had not ended there.

**Cost.** One new field of the API. The backup still exits 0, because it lacks nothing that the cluster has.

**The command of 0.4** does not read that field, and so still wrote such a backup. Two changes end that.

- A node recognizes its calls, as it does those of 0.3, and refuses a range with a namespace that was ever emptied. A refill does not end the refusal, because the snapshot may precede it.
- The manifest marks a namespace that was never written (`is_unused`). A restore into a live cluster opens an emptied namespace without rows only with that mark. This covers the backups
  from before the upgrade, and a command that has changed its node between two calls. A new cluster cannot tell, and gets an empty namespace from such a backup; it can be created again from an earlier one.

They cost an upgrade of the command after such a recovery. An unused namespace in a backup of 0.4 stays closed, and the restore exits 1 with the step.

**Tests.** `TestBackupOmitsNamespacesThatAwaitRefill`, `TestGetEmptiedThrough`, `TestRestoreOpensNamespaceWithoutRowsOnlyIfItWasUnused`, `tests.TestEarlierReleaseCannotBackUpEmptiedNamespace`.
