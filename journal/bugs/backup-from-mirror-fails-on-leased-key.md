# One leased key prevented a backup from a mirror

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** With the voters down, `backup` read every row from the mirror, exited 5 and deleted its files.

**Cause.** It read each lease linearizably, and any refusal failed it.

**Fix.** Leases are read at the snapshot, which a mirror of their prefix can serve. If no replica answers, the manifest marks the lease as unknown and
names the omission. The backup exits 0, as it does without the root, because it has every row and attachment. A restore that must grant such a lease
gives it one hour, and exits 1.

**Cost.** One timeout for each unavailable region.

**Tests.** `tests.TestBackupOfMirrorHasLeasedRowsWithoutTheirLeaseCell`.
