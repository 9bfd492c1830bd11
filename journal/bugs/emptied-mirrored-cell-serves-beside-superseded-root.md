# An emptied mirrored cell served its earlier epoch beside a superseded root

**Found by.** The review of [an earlier fix](mirrored-cell-across-regions-serves-earlier-epoch.md), which had left this case open.

**Symptom.** One of three regions recovered the root, and then the cell with `--allow-empty`. The other two restarted in isolation, and the cell elected a leader in its earlier epoch.

Independent testing of disaster recovery at ae64f4ee showed the same without `--allow-empty`: the source was the only survivor of its region, and was excused as a dead zone, while another region was silent.

**Cause.** The cell relied on a majority of the root to know each recovery. That majority was itself superseded.

**Fix.** The cell also awaits one node of each region, unless its node knows that the root has no later epoch. An operator can
[confirm that](root-without-only-surviving-zone-acknowledges-changes.md), which the earlier rejection of this fix lacked.

**Cost.** After a restart of all running nodes while a region is down, all mirrored cells wait for that region or for the confirmation. Before, only those with a replica there did.

**Limit.** Cells still tolerate one silent zone, because a power loss that one machine does not survive must not stop them. A source whose other zones return, with the earlier root and a node of every region, looks the same;
see [the limits](../limits-of-the-promises.md#a-cut-off-majority-that-keeps-writing).

**Tests.** `TestEmptiedMirroredCellAwaitsRegionOfRecoveredRoot`, `TestMirroredCellServesOnceSilentRegionIsConfirmedAsStopped`.
