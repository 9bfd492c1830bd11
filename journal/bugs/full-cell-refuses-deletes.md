# A full cell refuses deletes behind 16 MiB of retry results (open)

**Found by** an audit of the documents at a6f3282a: the table of errors says that deletes still work under `NO_SPACE`.

**Cause.** Each delete leaves a result until its deadline, at most 60 s ahead, even if its key is absent. A cell without space therefore refuses deletes as `OVERLOADED` above 16 MiB of results. That includes those
that would free more than their result takes.

**Not attempted.** The leader could admit a delete whose row is larger than a result, if it also counted the deletes of the same key that are in flight.

**Test.** `replica.TestKnownBugFullCellRefusesDeleteOfExistingKey`.
