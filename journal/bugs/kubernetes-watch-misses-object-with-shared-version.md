# A resumed Kubernetes watch missed an object that shared its version

**Found by.** Independent testing of kube-apiserver at 7437957.

**Symptom.** With a resource in four cells, 20 of 20,916 objects shared a `resourceVersion` with another. A watcher that resumed between two
such events never got the second.

**Cause.** Only puts with a lease had [distinct revisions](etcd-rwmutex-has-two-holders-across-cells.md). kube-apiserver forwards the events of
a revision one by one, and resumes above it.

**Fix.** Every etcd transaction that writes, which is how Kubernetes writes, takes a revision of its cell's class. The request is marked in the
`limit` of its operation, because earlier releases reject a new field. The same load then had no shared version among 28,992 objects.

**Cost.** A cell takes at most 62,500 such transactions per second, in bursts of 256.

Cells more than 8 apart [could still tie](etcd-transactions-of-distant-cells-share-revision.md).

**Test.** `TestEtcdTransactionsOfNearbyCellsShareNoRevision`.
