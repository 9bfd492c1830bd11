# A cluster on older copies of its directories serves the older state (open)

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** All nodes start on copies, and the writes since those copies are missing.

**Cause.** The nodes detect the copies, but this is also the documented way to move or restore a cluster.

**Fix.** Not attempted yet. A group whose voters are all copies could wait for the consent of an operator. That changes the documented procedure, and
cannot detect block-level copies.

**Cost.** None.

**Tests.** `TestKnownBugClusterOnOlderCopiesServesOlderState`.
