# An import divided consecutive key groups of an unsorted file

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** A group at the end of a chunk got two revisions.

**Cause.** The import held back the group with the highest key for the next chunk, not the last group of the input.

**Fix.** It holds back the group of the last row. So does `WriteRows`.

**Cost.** None.

**Tests.** `tests.TestImportWritesConsecutiveGroupsOfUnsortedFileAtOneRevision`.
