# `restore --prefix` started etcd leases at their load

**Found by** independent review of the restore against its manual, and then reproduced.

**Symptom.** The leases of a refilled namespace ran before its first etcd call, although the rest of the restore could outlast them.

**Cause.** A refill used the load of a conversion, which stores deadlines and opens the namespace.

**Fix.** Its requests have `Target.SuspendsLeases`. The cell then stores [suspended leases](restore-deletes-keys-of-etcd-leases.md), and ends such a load in the discontinued phase, as after the restore of a cluster. A repeated request of the load starts no lease. Entries without the flag keep their results.

**Cost.** The state row can hold that phase. The namespace has the [limits of a restored one](namespace-list-starts-restored-leases.md) until its first etcd call.

**Test.** `TestRestoreRefillsNamespacesOfLostRegion`, `cell.TestRefilledLeaseStartsAtFirstWrite`.
