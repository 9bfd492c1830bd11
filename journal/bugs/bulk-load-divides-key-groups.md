# Imports and restores divided key groups

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** A reader could see some rows of a key group without the others.

**Cause.** Batches, runs and the parts of workers ended at any key.

**Fix.** All of them end between groups, so the consecutive rows of a group share a revision if they fit one batch. The rest follows from the design.
A log entry is bounded. A leased row needs a transaction of its own. No write
spans cells, so neither a whole load nor `delete --prefix` can be atomic; a key that remains was written after its deletion.

At a30d092 an import still divided a group whose rows were not consecutive. It now merges the sorted chunks of an unsorted file through temporary files, 32 at a time,
if a key group overlaps its keys. `WriteRows` streams its rows, and so still needs consecutive ones.

**Cost.** Such a file needs up to twice its size in `$TMPDIR`, and its first write follows the sort. Each load reads the rules first, which takes up to 3 s without the root. A sorted file with key groups may be written from fewer offsets at
once.

**Tests.** `tests.TestImportWritesNonconsecutiveRowsOfKeyGroupAtOneRevision`, `bulk.TestExternalSortKeepsLastRowOfEachKey`,
`bulk.TestBatchesDivideOnlyOversizedGroups`, `tests.TestImportAndRestoreWriteEachKeyGroupAtOneRevision`.
