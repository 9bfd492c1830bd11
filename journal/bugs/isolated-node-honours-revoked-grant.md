# An isolated node honours a revoked grant (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A principal keeps its access through a node that is cut off from the root.

**Cause.** That node receives the same messages whether or not the grant was revoked.

**Fix.** None is possible while cells with a majority must keep accepting writes in a partition. The revocation names the nodes that have not
confirmed it.

**Cost.** None.

**Tests.** `TestKnownBugIsolatedNodeHonoursRevokedGrant`.
