# Returning nodes deleted the keys of a live lease

**Found by.** Independent testing of recoveries at 7bd288b.

**Symptom.** The lost voters of a recovered cell started in a partition, and expired their copy of a lease. At the healing, its key in a healthy cell
was deleted, while every renewal succeeded.

**Cause.** A release carried nothing that identified its epoch.

**Fix.** Each release and each lease check carries the `RecoveryVersion` that its node knew before it asked the cell of the lease. The leader of the
keys refuses a lower version than its own if that cell has been recovered. A leader starts no release unless its node's directory has its epoch.
Confirming the end at the sender, or cancelling at the fence, was rejected: the earlier epoch confirms itself, and a release can be in flight at the
healing.

A cell that is cut off together with the earlier epoch cannot tell that from an ordinary partition, in which the lease must expire. The recovered cell therefore
confirms the renewal of an earlier lease only once each cell of its keys has committed the recovery version. Until then the renewal takes effect, but its outcome is
unknown, so no key is deleted within the TTL of a confirmed renewal. A refusal was rejected: the lease would expire, with its keys in healthy cells, while one large
cell still copies to its second voter. Holding it by commit delays was built and dropped, because merged ranges gave delays of minutes to unrelated deadlines.

**Remaining limit.** The end of a lease in the earlier epoch is a lost write. After a whole TTL without a confirmed renewal, the lease can continue without those keys.

**Cost.** For about a second after a recovery, a node with the earlier directory has its leased writes refused, and they are retried. The first renewal of
an earlier lease waits for one write to each cell of its keys. A new leader repeats those writes until the barrier has [reached every cell](recovered-lease-needs-remote-region-after-restart.md).

**Test.** `TestEarlierEpochDeletesNoKeyOfLiveLease`, `TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated`.
