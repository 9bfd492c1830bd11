# A mirrored cell with voters across regions served its earlier epoch

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** Three of four regions restarted in isolation after the fourth had recovered the cell. A get returned the old value, and an acknowledged put was
lost.

**Cause.** For voters across regions, `mayBeSuperseded` awaited only the mirrors. A silent voter can be the source too. After `--allow-empty`, no replica knows
of the recovery.

**Fix.** A cell with mirrors awaits all its replicas, and also a majority of the root, which has stored each recovery of a cell.

That did not cover [a superseded majority of the root](emptied-mirrored-cell-serves-beside-superseded-root.md).

**Cost.** Such a cell cannot restart while one of its regions is down, unless a node of another region has kept running, or its rule gives up the mirrors.

**Test.** `TestMirroredSpanningCellAwaitsSilentVoter`, `TestMirroredCellAwaitsMajorityOfRoot`.
