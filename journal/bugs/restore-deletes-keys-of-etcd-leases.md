# A restore deleted the keys of etcd leases

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A backup was older than the TTL of a lease. Its restore exited 0, and the 100 keys of that lease were gone.

**Cause.** The row of an etcd lease has an absolute deadline, so the restore skipped it like an expired key. The namespace then ended the lease when it opened.

**Fix.** The restore stores the row suspended: without a deadline, and with the time that was left in the snapshot. The namespace gives it a deadline when it opens, in commands with the rules of `FeatureLevelCorrectedApply`. A node that lacks memory no longer opens a namespace before the cluster. Below that level, an expired lease makes the restore exit 1.

**Rejected.** Writing those rows last with a new deadline: the cluster can stay closed for 74 s after them, and nobody can renew an etcd lease meanwhile.

**Cost.** The leases of a namespace that receives no call do not run, so native reads see their keys for longer.

**Tests.** `TestSuspendedLeaseStartsWhenNamespaceReopens`, `TestExpiredLeaseOfNamespaceIsSuspendedOrReported`.
