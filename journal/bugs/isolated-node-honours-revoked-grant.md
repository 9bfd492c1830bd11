# An isolated node honours a revoked grant (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A principal keeps its access through a node that is cut off from the root.

**Cause.** That node receives the same messages whether or not the grant was revoked.

**Fix.** None is possible while cells with a majority must keep accepting writes in a partition. The revocation names the nodes that have not
confirmed it.

**Cost.** None.

**Tests.** `TestKnownBugIsolatedNodeHonoursRevokedGrant`.

**Review at a30d092.** `UpdateAccess` asks every node that is not retired, and counts one only once it has saved the directory, so each of them is confirmed or named in `pending_nodes`. A maximum age of
the rules would close the gap only by stopping every tenant of an isolated region. No code was changed.
