# A mirrored cell that restarts in a partition serves nothing

**Found by** the audit of the project's history at 7bd288b, as an exception to I8. Open; no fix keeps I1.

**Symptom.** A region is cut off, and the majority of a mirrored cell restarts there. The cell refuses requests until another region answers.

**Why it waits.** Take two runs. In both, the region is cut off and its nodes stop. In the second, an operator confirms that they are stopped, and recovers the cell from its
mirror, which then acknowledges writes. The nodes start again, still cut off. Their disks, clocks and messages are equal in both runs, so they act equally. If they serve
in the first, then in the second two groups own the same keys: one answers stale reads, and its acknowledged writes are lost. The operator has followed the runbook.

| Option | Result |
| --- | --- |
| Serve after a timeout | The loss of `returning-nodes-serve-old-epoch-after-250ms.md`, only later |
| Serve if the downtime was shorter than any recovery | Safety would depend on wall clocks across a reboot |
| A grant from the root that a recovery waits out | The same dependence, and it ends in any long partition |

**Test.** `TestKnownBugRestartedMirroredCellNeedsAnotherRegion`.
