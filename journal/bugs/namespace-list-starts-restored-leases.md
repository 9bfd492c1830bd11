# `namespace list` started the leases of restored etcd namespaces

**Found by** independent testing of the operator's tools at 4de92270.

**Symptom.** After a cluster restore and `namespace list`, the first etcd call found the leased keys deleted.

**Cause.** The list reopened each discontinued namespace to read its usage, and that starts [suspended leases](restore-deletes-keys-of-etcd-leases.md). So did the restore of a prefix, and the trim of histories on a node that lacks memory.

**Fix.** The description of a discontinued namespace reports whether it has suspended leases, and its size. Those three callers then send no write. The apply is unchanged.

A recovery of the cell, whose first entries reopen every namespace for the reads of its sole voter, omits such a namespace.

**Cost.** Until its first etcd call, such a namespace keeps its restored history even on a node that lacks memory, and is listed with the revision of the backup. A sole voter cannot serve it.

**Test.** `TestListImportAndRecoveryKeepRestoredLeasesSuspended`. No test covers the trim.
