# An etcd watch retained its whole request

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** 100 watches with 4 million filters each held 1,700 MiB.

**Cause.** A watch kept its decoded request, and the rate limit charged one unit for it.

**Fix.** A watch keeps two flags and at most two filters. The [limits of requests](long-replica-name-exhausts-node-memory.md) refuse more
than 4,096 filters, and a streamed request [is charged by size](etcd-watch-exceeds-rate-limit.md).

**Cost.** None.

**Tests.** `etcdapi.TestWatchRetainsOnlyItsOptions`, `grpcapi.TestEveryRepeatedFieldIsBoundedBeforeDecoding`.
