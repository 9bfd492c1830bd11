# A recovered cell with one voter never completed a large etcd deletion

**Found by** independent testing of recoveries during the revocation of a large etcd lease.

**Symptom.** Two of three nodes were lost during the revocation of a lease with 100,000 keys. After the recovery on the third, etcd reads of that namespace failed with `no leader`, and a backup exited 5, until another node had a copy.

**Cause.** The first entries of the epoch have one `KindPurge` for each namespace. Under an intent, that executes one step and does not reopen the namespace. The sole voter refused all further ones.

**Fix.** A sole voter proposes `KindPurge`, which acknowledges no new write. The deletion cannot fail after its first step, so another recovery that keeps that step completes it too.
It accepts one for an open namespace as well, because concurrent etcd calls each request the reopening. It still refuses one that would start [suspended leases](namespace-list-starts-restored-leases.md). The apply is unchanged.

**Cost.** None is known.

**Test.** `TestSoleVoterCompletesEtcdDeletion` and `TestSoleVoterKeepsRestoredLeasesSuspended`. The invariant that a sole voter commits no write exempts the rows of a namespace in an entry whose only commands for it are `KindPurge`.
