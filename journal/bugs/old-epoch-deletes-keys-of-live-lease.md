# Returning nodes deleted the keys of a live lease

**Found by.** Independent testing of recoveries at 7bd288b.

**Symptom.** The lost voters of a recovered cell started in a partition, and expired their copy of a lease. At the healing, its key in a healthy cell
was deleted, while every renewal succeeded.

**Cause.** A release carried nothing that identified its epoch.

**Fix.** Each release and each lease check carries the `RecoveryVersion` that its node knew before it asked the cell of the lease. The leader of the
keys refuses a lower version than its own if that cell has been recovered. A leader starts no release unless its node's directory has its epoch.
Confirming the end at the sender, or cancelling at the fence, was rejected: the earlier epoch confirms itself, and a release can be in flight at the
healing.

**Remaining limit.** A cell that has not yet learned of the recovery cannot tell the epochs apart, as it cannot before the recovery.

**Cost.** For about a second after a recovery, a node with the earlier directory has its leased writes refused, and they are retried.

**Test.** `TestEarlierEpochDeletesNoKeyOfLiveLease`.
