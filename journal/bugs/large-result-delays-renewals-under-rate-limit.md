# Under a low rate limit, a large result delayed the renewals of its principal

**Found by** a review of the [fix for etcd watches](rate-limited-etcd-watch-expires-own-lease.md).

**Symptom.** An etcd range of 2 MiB at the limit 100 leaves a deficit of 20 s, in which renewals waited or were refused. A native list does the same.

**Cause.** The size of a result is known only afterwards, and all calls shared its deficit.

**Fix.** Renewals of leases and pins pass a deficit while they use less than half of the rate. They add to it, so the average stays within the limit. Charging results
before their send was rejected: one that costs more than the timeout of its call would never arrive.

**Cost.** None for other calls, beyond the units of the renewals.

**Test.** `grpcapi.TestRenewalsPassDeficitOfLargeResult`.
