# Two returning regions vouched for each other

**Found by** `TestRandomDisasters`, seed 12, which had been given a pause of 3 s instead of a fix.

**Symptom.** Two lost regions that returned while the survivors were cut off served the earlier epoch of mirrored cells. Their acknowledged writes
were lost outside every reported interval.

**Cause.** A mirrored cell waited for a reply from any node of another region, even one that had been lost too.

**Fix.** A reply states whether its sender knows all recoveries. A node does once such a node of another region has replied, or the nodes of all root
replicas, since each recovery needs one of those. Until then a mirrored cell needs replies from the nodes of all its own replicas, which are its
possible sources.

**Cost.** After a restart of all regions in which the node of a root replica and [a further one](one-dead-node-blocks-mirrored-cells-after-cluster-restart.md) stay down, the mirrored cells with a replica on a silent node wait,
although they have a majority. The reply has a new trailing field, which only nodes that ask for it get.

**Tests.** `TestTwoReturningRegionsAwaitMirrors`, and `TestRandomDisasters` without the pause.

## What remains, and why

A returning majority of the root or of a cell without mirrors serves if it reaches no survivor, and so do all replicas of a cell that was started again empty.
`TestMajorityThatReturnsInIsolationWritesUntilItIsFenced` shows it.

Take voters A and B, which restart and cannot reach C. In one history, C is dead or cut off, and the promise on partitions requires that A and B serve. In another,
an operator has recovered the group on C while they were stopped. A and B have the same disks and receive the same messages in both, so no rule can serve in the
first and wait in the second. The same holds for a majority that still runs during the recovery. Waiting in both would make every restart of a majority need all
replicas. Mirrored cells pay that price, because their operator has planned for a recovery.

A second review considered that wait for the root alone, whose cuts may be delayed. Any root replica can be a source, so a restarted majority would need all of them. After a
power loss that kills one of their machines, the root could not replace it, and only `recover` would help: a tolerated fault would end in a lost interval. It would not protect
the cells without mirrors either. A lease that the majority must hold, and that `recover` waits out, fails in the same way as waiting: A and B cannot renew it without C.
