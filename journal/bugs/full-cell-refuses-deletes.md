# A full cell refused deletes behind 16 MiB of retry results

**Found by** an audit of the documents at a6f3282a: the table of errors says that deletes still work under `NO_SPACE`.

**Cause.** Each delete leaves a result until its deadline, at most 60 s ahead, even if its key is absent. A cell without space therefore refused deletes as `OVERLOADED` above 16 MiB of results. That included those
that free a row, so deletes of absent keys, or a large deletion itself, delayed the relief.

**Fix.** Above that limit the leader admits a `DELETE` or a `DELETE_RANGE` that would delete a row now, and the retry of one that has a result. It remembers those rows for up to 1.5 s, so
that concurrent deletes of one row cannot each add a result. A full cell creates no rows, which bounds the further results by the rows that they free.

**Cost.** A result takes about 56 bytes until its deadline, which can exceed the size of a very small row.

**Test.** `replica.TestFullCellAdmitsOneDeleteForEachRow` and `TestFullCellAdmitsDeleteAgainIfRowHasRemained`.

## Open: other deletes

Whether a transaction, an etcd request or the end of a lease frees a row depends on conditions that only its apply evaluates, and its result can be larger than that row. They are still refused.
`TestKnownBugFullCellRefusesTxnThatDeletesExistingKey` shows the first.
