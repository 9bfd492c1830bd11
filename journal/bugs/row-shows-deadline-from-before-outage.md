# A row showed its deadline from before an outage

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** An outage moved the deadline of a key, which then outlived the `expires_at` of its row.

**Cause.** Only reads of leases added the skipped time.

**Fix.** Gets, lists and transactions return the moved deadline. Snapshots, history and feeds keep that of the write, because they must never change.
The move itself stays: the log cannot tell an outage from a forward step of the clocks, and counting a step would delete keys early.

**Cost.** `expires_at` of one version can differ between reads.

**Test.** `TestReadsShowDeadlineThatOutageHasMoved`.
