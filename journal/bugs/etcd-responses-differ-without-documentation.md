# Four responses differed from those of etcd

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** `TimeToLive` returned -1 while keys of the lease were readable. A range before a put in a `Txn` had the revision of the put.
`DeleteRange` with `prev_kv` failed above 2 MiB. A cancellation had the header of the last response of its watch.

**Cause.** Reads hid a lease from its end on, not from its release. All operations shared a header. The previous rows were part of the
stored result of the transaction.

**Fix.** The etcd API also reads ended leases, and gives them the TTL 0. Operations before the first write have the preceding revision. A
large `DeleteRange` reads its rows from history, as of the revision before it. A cancellation has the current revision. Puts and renewals
still fail from the end of a lease on: a holder must learn of the loss before its successor can start.

**Cost.** A large `DeleteRange` reads its rows twice, the first time to refuse an oversized response before any effect.

**Test.** `TestEtcdAPIResponseDetails`.
