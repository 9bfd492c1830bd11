# The first node of a region blocked the repair of the root

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** While a new region had one node, the root kept a dead voter, and its decommissioning failed.

**Cause.** Each plan made that node a voter. Without a regional peer it has no cluster time, so it never counted as caught up, and the whole change waited for
it.

**Fix.** Reports tell whether a node lacks cluster time. The leader of the root asks its new voters first, plans without such nodes, and cancels a change that
waits for one. Cells select none as a voter either.

**Failed attempts.** None. Promoting such a learner was rejected: it could not lead, and no other voter of the root would be safe to stop.

**Cost.** A move of the root starts one round later. A region gets a root voter with its second node.

**Test.** `TestRootIsRepairedWhileNewRegionHasOneNode`.
