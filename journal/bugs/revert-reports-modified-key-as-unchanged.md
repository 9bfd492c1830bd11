# A revert reported an existing key as `unchanged` if its target row had expired

**Found by.** Independent testing of backups and reverts at a6f3282a.

**Symptom.** A key that was written after `--from-as-of` was `unchanged`, and one that was deleted since was `conflict:expired`.

**Cause.** The outcome of an expired row came from the snapshot, without a read.

**Fix.** Each such key is read. It is `unchanged` only if it is absent, or already has that row.

**Cost.** One read for each expired row.

**Tests.** `TestRowIsNotRestoredAfterItsDeadline`.
