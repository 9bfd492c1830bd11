# A restore revived the fence of a former lock holder

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** After `restore --prefix`, a holder whose lease had expired overwrote its successor's data.

**Cause.** A fence is a lease ID, and the restore granted that ID again, even for a key that it skipped.

**Fix.** A lease is granted only for a row that will be stored. Its record is marked as restored, and is never a valid fence, in any cluster. A leased
row does not overwrite a key of another lease, because the end of the restored lease would free a lock whose holder is not fenced. A program that
itself grants an ID again, with `GrantLeaseWithID`, still revalidates the tokens of that ID.

**Cost.** Holders must acquire their locks again after a restore. The first row of a lease takes a second transaction.

**Tests.** `tests.TestRestoreValidatesNoFormerFence`.
