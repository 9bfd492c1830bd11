# A cell with one voter could not split for a move

**Found by** independent testing of the fixes of consensus and recovery at 4267493.

**Symptom.** A rule for a prefix inside a recovered cell never moved it to a healthy region.

**Cause.** The fix of [recovered-cell-acknowledged-from-one-disk](recovered-cell-acknowledged-from-one-disk.md) refused every proposal.

**Fix.** A sole voter accepts the entries of a split, which hold no write.

**Cost.** None.

**Tests.** `TestPrefixMovesOutOfCellWithOneVoter`.
