# An isolated node honours a revoked grant

This is a [limit of the promises](../limits-of-the-promises.md).

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** A principal keeps its access through a node that is cut off from the root.

**Cause.** The node enforces its own copy of the rules.

**Why no fix is possible.** A region is cut off, and a principal with a grant writes to one of its cells. In one execution the root has revoked that grant since the partition began, and in the other it has not. The nodes of the region
have the same disks and messages in both. Cells with a majority must keep accepting writes in a partition, so they accept the write in the second, and therefore in the first. The revocation names the nodes that have not
confirmed it. No code was tried.

**Cost.** None.

**Tests.** `TestCutOffNodeHonoursRevokedGrantUntilItReconnects`.

**Review at a30d092.** `UpdateAccess` asks every node that is not retired, and counts one only once it has saved the directory, so each of them is confirmed or named in `pending_nodes`. A maximum age of
the rules would close the gap only by stopping every tenant of an isolated region. No code was changed.
