# One unreachable namespace stopped a restore before its first row

Found by independent testing of the [refill of namespaces](runbook-cannot-restore-etcd-namespace.md), which introduced it. With the region of a namespace down, `restore --prefix ''` exited 5 and wrote no row of a healthy region.

**Cause.** The refill ran first, and returned every failure.

**Fix.** A failed refill is a deviation, and the restore continues. It still fails if the prefix has only namespaces.

**Cost.** The restore first waits for that namespace until its timeout, and then exits 1.

**Test.** `TestFailedRefillOfNamespaceDoesNotStopRestore`.
