# An incremental backup with a parent path that is not UTF-8 could not be restored

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** The backup exited 0, and its manifest named another directory.

**Cause.** JSON replaces invalid bytes in a string.

**Fix.** The backup refuses such a path before it reads a row.

**Cost.** None.

**Tests.** `TestParentPathMustBeUTF8`.
