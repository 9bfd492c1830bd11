# The nodes of a superseded recovery of the root dropped their revocations

**Found by** independent testing of [recoveries of the root that miss each other](recoveries-of-root-that-miss-each-other-share-epoch.md) at 3641a755.

**Symptom.** A grant was deleted after the first recovery. It worked again once the nodes that had saved the deletion joined the later recovery.

**Cause.** A node compared only the directory of its current disk with a recovered one. These nodes abandon their disks first.

**Fix.** Before a node saves its first directory of a start or an epoch, it also reads the directory and the unreported changes of each disk that it has abandoned as diverged. Their revocations enter the same durable queue.
Both recoveries use the same versions of grants, so the report covers only grants from before the first epoch of the later one. It has no nodes, principals or namespaces, whose IDs are ambiguous too.

**Cost.** A directory does not record why it lacks a grant. A grant from before both recoveries is therefore also revoked if only the later one had kept it, and must be set again.
As after any recovery of the root, the revoked grant works until the report arrives. No format and no apply changes.

**Tests.** `TestNodesOfSupersededRootReportRevocations`, `TestAbandonedDiskYieldsRevocationThatItHadNotReported`.
