# Leases with keys in many cells expired slowly

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** Of 2,500 leases with keys in 16 remote cells, the last lost its keys 5.6 s after the deadline.

**Cause.** The limit of a cell counted each operation 16 times, so only 64 releases were in flight.

**Fix.** A cell that has answered in the last 500 ms counts each operation once. The limit of the node is unchanged.

**Cost.** Cells that stop answering during a mass expiry can hold the limit of the node for 2 s, and the others then have only their reserve.

**Test.** `TestResponsiveCellsShareLimitOfNode`.
