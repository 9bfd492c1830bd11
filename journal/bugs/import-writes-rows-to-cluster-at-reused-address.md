# An import wrote rows to another cluster at a reused address

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** After a leader's address had passed to another cluster, imports wrote their remaining rows there and exited 0.

**Cause.** A `RowWriter` creates a client for each leader, and each of those adopted the first cluster that answered. So did the clients of `bench`
and `check`; `check` also ignored `--cluster-id`.

**Fix.** The clients of a `RowWriter` share the binding of their parent. `bench` and `check` give all clients the ID from their first status. A node
of an earlier release names no cluster, so a client still accepts it, as a rolling upgrade requires.

**Cost.** None.

**Tests.** `tests.TestRowWriterIgnoresClusterAtReusedAddresses`. The changes of `bench` and `check` have no test of their own.
