# A failed backup deleted the manifest of a complete one

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** A backup hung before its first file. Its repetition in the same directory exited 0. When the first one failed, it removed the manifest of the second.

**Cause.** The cleanup removed files by name, unless the first error was that a file existed.

**Fix.** A backup removes only the files that it has created exclusively.

**Cost.** None.

**Tests.** `TestFailedBackupKeepsFilesOfAnotherOne`.
