# A resumed watch divided later transactions

**Found by** independent testing of feeds at 7bd288b.

**Symptom.** After a resumption within a large revision, 3,200 transactions of two keys arrived in halves, without `incomplete`.

**Cause.** The token has a boundary inside the cell. Its two cursors read their pages independently, and a default watch delivered whatever each had.

**Fix.** The cursors of one cell are limited to the revision that all of them have read, and an update is incomplete while they have delivered
different ones. That also covers a cursor that a split has divided. Their positions are then equal, so later tokens lose the boundary.

**Cost.** A lookup of the cell for each new cursor.

**Tests.** `TestWatchThatResumesWithinRevisionKeepsTransactionsWhole`.
