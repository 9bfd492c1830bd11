# A node that was cut off during a recovery told returning nodes that there was none

**Found by** independent testing of the [fixes for superseded groups](emptied-mirrored-cell-serves-beside-superseded-root.md). Release 0.4 has it too.

**Symptom.** A running node without replicas was on the side of a lost region in a partition. When that region restarted, its mirrored cell gave a stale get and dropped an acknowledged put. A superseded root dropped an acknowledged rule in the same way.

**Cause.** A reply stated that its sender knew all recoveries before its own start. The asker took that for all recoveries before the asker's start.

**Fix.** Such a reply counts only for the groups with a replica on the sender, because their recovery needs its answer or its name in `--stopped`. For all other cells, a node needs the replies of a majority of a root that it knows to be current.

Requiring every silent node in `--stopped` was at first rejected, because it can invite a false statement. It was [added later](recovery-ignores-replicas-moved-in-partition.md).

**Cost.** A restarted mirrored cell waits if it reaches neither a running mirror nor a majority of the root. A restarted root is no longer confirmed by a running node without a root replica.

**Tests.** `TestCutOffBystanderAdmitsNoSupersededMirroredCell`, `TestCutOffBystanderConfirmsNoSupersededRoot`.
