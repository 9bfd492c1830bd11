# A restore aborted at a key whose lease had lost its lock

**Found by.** Independent testing of the bulk commands at d19b0e8.

**Symptom.** After `delete --prefix` and the takeover of a lock in that prefix, each `restore --prefix` exited 6, and left out keys of unrelated leases.

**Cause.** The conditional put of a leased row counts as the acquisition of a lock. The cell refuses that as `INVALID` for a lease that has lost another one, and the
restore took the error as fatal.

**Fix.** A leased row that the cluster refuses as `INVALID` is omitted and named, and the restore exits 1 after all other rows.

**Cost.** None.

**Test.** `tests.TestRestoreContinuesPastLeaseThatLostItsLock`.
