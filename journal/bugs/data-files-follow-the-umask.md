# Data files followed the umask, and are not encrypted

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** In a data directory that the operator had created with mode 0755, other users could read the files at its top level, such as `identity`. Rows were in
subdirectories of mode 0700, and backup files had mode 0600.

**Cause.** Files were created with mode 0666, in reliance on the mode of the directory.

**Fix.** New files have mode 0600.

**Encryption at rest is a missing feature, not a bug.** Neither the requirements nor any guarantee name it, and the security page has always excluded it. A node must restart
unattended, so a key beside its data would protect nothing; a useful design needs an external key service, rotation and new formats for the WAL, history and backups. An
encrypted volume gives that protection today. It stays among the limits of the security page and the known issues, with
`tests.TestDataDirectoriesAndBackupsHoldPlaintext`.

**Cost.** None.

**Test.** `tests.TestOnlyTheOwnerCanReadDataAndBackups`.
