# The return from unconfirmed copies abandoned the original directories

**Found by** independent testing of copied directories at 72f5719.

**Symptom.** A region started on copies, and then on its originals, as the warning advised. These counted as rolled back and joined as new nodes, so the cells of the region had no source.

**Cause.** The [rule for copied majorities](cluster-on-older-copies-serves-older-state.md) stopped single groups. A mirror or a root replica of the same node was admitted, and from then on peers kept
the stamps of the copy.

**Fix.** An unconfirmed copy admits its first replica only once each group in which it votes has too many replies from other disks for a copied majority. A silent voter counts as a copy, since the nodes
of a region do not start at the same instant. The source of a recovery is exempt, like every replica after a confirmation.

**Cost.** A copy with a dead peer in a group of three serves none of its other replicas until that peer returns, the group is recovered or the copy is confirmed. `status` reports that after 5 s.

**Test.** `TestRegionReturnsFromUnconfirmedCopies`.
