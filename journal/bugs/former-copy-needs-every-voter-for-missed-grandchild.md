# A former copy needed every voter for a missed grandchild

**Found by** independent testing of the fixes of consensus and recovery at 4267493.

**Symptom.** A node that had once been moved missed two splits. With another node down, three cells refused puts.

**Cause.** The fix of [restarted-copy-votes-in-child-with-empty-log](restarted-copy-votes-in-child-with-empty-log.md) let only a parent with a
checkpoint vouch for its children.

**Fix.** A child for which its parent has vouched does so too.

**Cost.** None.

**Tests.** `TestAcceptedCopyCatchesUpAcrossSplitWithMajority`.
