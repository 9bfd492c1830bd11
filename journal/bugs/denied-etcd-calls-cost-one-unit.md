# A denied etcd call cost one unit of the rate limit

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** 50 denied puts of 1,000 KiB passed a limit of 100 KiB/s.

**Cause.** The size of a request was charged only with a response of the cell.

**Fix.** The admission charges the request, and a response only itself. A stream also charges a batch above its limits.

**Cost.** None.

**Test.** `TestDeniedEtcdCallCostsItsSize`.
