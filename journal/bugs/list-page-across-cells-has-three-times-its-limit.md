# A list page across cells had 3 MB

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** A page that crossed a cell boundary had three values of 1 MB.

**Cause.** The next cell got the remaining row count, but a full budget of bytes.

**Fix.** The gateway ends the merged page after the row with which it reaches 1 MiB.

**Cost.** The next page reads the removed rows again.

**Test.** `TestListPageAcrossCellsEndsAtPageBytes`.
