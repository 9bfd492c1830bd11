# A full backup with changed rows was reported as verified

**Found by** independent testing of release 0.5.

**Symptom.** After a tool had changed values and recomputed the SHA-256 checksums, `restore --check` printed "verified", and `restore` stored the changed values.
`backup --incremental-from` accepted such a backup as its parent.

**Cause.** Only chains of several backups were compared with the digest of the manifest. That comparison also finds rows outside the range of the manifest, which a restore of a full backup silently omitted.

**Fix.** The pass that validates the files of a full backup also sums its rows, and every file must lie within the range. An incremental backup sums the rows of its parent while it compares them.

A restore still compares only the digest of the newest backup of a chain. An incremental backup has every row that differs from the files of its parent, so its rows are correct even if an earlier release has accepted a changed parent.

**Limit.** The digest is no signature, and does not cover the other fields of the manifest, such as the cut.

**Cost.** One XXH3 hash for each row, and no further read.

**Tests.** `bulk.TestChangedFullBackupIsRejected`, `TestChangedBackupIsNeitherRestoredNorContinued`.
