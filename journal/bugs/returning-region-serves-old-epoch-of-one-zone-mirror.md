# A returning region served the old epoch of a cell with a mirror region of one zone

**Found by** independent testing of the fixes of recovery and clocks at 12cc1c2.

**Symptom.** The lost region returned while cut off. It served an old value, and acknowledged a put that was then lost. 7bd288b refused both.

**Cause.** A silent replica was excused once the other zones of its region had replied, which is trivially true of a region with one zone.

**Fix.** The excuse needs at least one such node.

**Cost.** After a restart of the whole cluster, such a cell waits for its mirror.

**Tests.** `TestReturningRegionAwaitsMirrorRegionOfOneZone`.

**Since 0.6.** No silent replica is excused any more. See [Lineages](../lineages.md).
