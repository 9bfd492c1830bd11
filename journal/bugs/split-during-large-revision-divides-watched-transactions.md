# A split within a large revision divided watched transactions

**Found by** independent testing of splits at d9c6eaa.

**Symptom.** A default watch delivered halves of transactions without `incomplete`, with no fault or resumption.

**Cause.** The split replaced a cursor by several in one cell, as in
[resumed-watch-divides-later-transactions](resumed-watch-divides-later-transactions.md).

**Fix.** The same.

**Cost.** None beyond that.

**Tests.** `TestWatchThatResumesWithinRevisionKeepsTransactionsWhole`.
