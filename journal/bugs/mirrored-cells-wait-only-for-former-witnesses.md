# Mirrored cells waited only for former witnesses

**Found by** independent testing of returning nodes at 7bd288b.

**Symptom.** After a destroyed mirror region was rebuilt, the restarted home region kept waiting.

**Cause.** The remote witnesses were chosen at the start, and had been retired since.

**Fix.** The queries of [returning-regions-vouch-for-each-other](returning-regions-vouch-for-each-other.md) follow the current directory, and skip
retired nodes.

**Cost.** None.

**Tests.** `TestMirroredCellResumesWithRebuiltMirrorRegion`.
