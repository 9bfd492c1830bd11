# A restore kept the default region of a new cluster

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The default rule got the mirror of the backup, but not its region.

**Cause.** A new cluster lists its default rule last, and the restore took the first rule for it.

**Fix.** `selectRules` sorts by prefix.

**Cost.** None.

**Tests.** `tests.TestRestoreSetsDefaultRegionOfNewCluster`.
