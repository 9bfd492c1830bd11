# The runbook for a lost region could not restore an etcd namespace

**Found by.** Independent testing of recoveries at a6f3282a.

**Symptom.** After `recover --allow-empty`, a namespace served as an empty store, and no restore into the live cluster stored its rows.

**Cause.** A namespace without a state row reopened as empty, and only a new cluster accepted the rows of a backup.

**Fix.** From `FeatureLevelCorrectedApply` on, a cell that has started without rows refuses the writes of each earlier namespace, and so does not open it. `restore --prefix` decodes the keys and leases of the backup, and loads them as a conversion does. The cell accepts that only while it has no open namespace there.

**Rejected.** Restoring the raw rows: a delayed batch could bring back a key after the namespace has opened.

**Cost.** A namespace that had never been written is closed too, until a restore or its deletion, and so is one that is created within the lost interval. The load omits the history, which a recovery compacts anyway. A snapshot within a large deletion is refused.

**Tests.** `TestNamespaceOfEmptiedCellStaysClosedUntilItsLoad`, `tests.TestRestoreRefillsNamespacesOfLostRegion`.
