# A rate limit refused every etcd `Range` of a large prefix

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** 15 of 15 calls for one row failed, for an idle principal.

**Cause.** Each step of a call was admitted separately, and the first emptied the bucket.

**Fix.** Only the first step can be refused, and later reads wait. The first page of a call with a small limit has at most 128 rows.

**Cost.** A range with more rows than that is counted from history.

**Test.** `TestEtcdAPIDelaysAdmittedWorkAtRateLimit`.
