# A failover ended the etcd watches of a principal at its rate limit

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** About 8 of 10 watches of the stopped node closed.

**Cause.** The limit refused the new stream, and `clientv3` does not resume after `RESOURCE_EXHAUSTED`.

**Fix.** The limit delays the opening of a watch or keep-alive stream.

**Cost.** None.

**Test.** `TestEtcdAPIDelaysAdmittedWorkAtRateLimit`.
