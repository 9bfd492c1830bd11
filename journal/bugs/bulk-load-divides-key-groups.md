# Imports and restores divided key groups

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** A reader could see some rows of a key group without the others.

**Cause.** Batches, runs and the parts of workers ended at any key.

**Fix.** All of them end between groups, so the consecutive rows of a group share a revision if they fit one batch. The rest follows from the design.
A log entry is bounded, and the rows of an unsorted file cannot be gathered in bounded memory. A leased row needs a transaction of its own. No write
spans cells, so neither a whole load nor `delete --prefix` can be atomic; a key that remains was written after its deletion.

**Cost.** Each load reads the rules first, which takes up to 3 s without the root. A sorted file with key groups may be written from fewer offsets at
once.

**Tests.** `bulk.TestBatchesDivideOnlyOversizedGroups`, `tests.TestImportAndRestoreWriteEachKeyGroupAtOneRevision`.
