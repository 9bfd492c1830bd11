# etcd transactions of distant cells shared a revision

**Found by.** The review of the [revision classes](etcd-rwmutex-has-two-holders-across-cells.md), which left it open at a30d092.

**Symptom.** Two cells that were more than 8 apart could give two transactions one revision. A lock that orders its keys by revision then had two
holders, and a [resumed Kubernetes watch](kubernetes-watch-misses-object-with-shared-version.md) missed an object.

**Cause.** 15 classes served any number of cells, and all children that the root had not recorded shared class 0. A transaction that was proposed
again with a higher cost limit also lost its class.

**Fix.** The cells of a class divide it into disjoint slots, by the order of their creation. A slot never changes, so a leader with an old directory
cannot overlap with another. A slot is a subset of its class, so nearby cells still differ from native leased puts and during an upgrade. A cell without a
slot [borrows one of its leader](split-in-isolated-region-refuses-etcd-transactions.md). It needs `FeatureLevelExtendedState`.

| Rejected | Reason |
| --- | --- |
| A period that doubles with the number of cells | A cut-off leader would keep the old period, and overlap with the new cells. |
| A parent gives half of its slot to its child | It needs no root, but appends split one lineage repeatedly, and 20 splits would leave one revision per second. |
| Failing each read whose rows tie | kube-apiserver resumes from its own cache, and a list would fail for as long as both objects exist. |

**Cost.** A second has a million revisions for all cells. A cell takes 15,625 such transactions per second instead of 62,500, and later cells
fewer. Further ones [wait in a queue](hot-late-cell-fails-etcd-writes.md).

**Test.** `TestRevisionSlotsAreStableAndDisjoint`, `TestEtcdTransactionsOfDistantCellsHaveDistinctRevisions`,
`TestEtcdTransactionKeepsItsSlotAtRaisedCostLimit`, `TestEtcdLeasedPutsOfDistantCellsShareNoRevision`.
