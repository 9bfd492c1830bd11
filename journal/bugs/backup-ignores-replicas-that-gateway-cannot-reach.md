# A backup ignored the replicas that its gateway could not reach

**Found by.** `TestInterruptedOperationsAreNeverTakenAsComplete`, which failed now and then.

**Symptom.** During a partition between nodes, a backup failed although its client reached every node, unless it started within 0.85 s.

**Cause.** `LocateCells` listed only the nodes that the gateway considered healthy, so the client left the other cells to that gateway.

**Fix.** A cell without a healthy source lists its other replicas. A demoted regional mirror no longer hides the voters.

**Cost.** If those nodes are really gone, a large read waits up to 2.5 s for one before it returns to the gateway. The client's limit of two unreachable nodes a minute bounds that.

**Test.** The same test, which takes one backup at the start of the partition, and one after the gateway has noticed it.
