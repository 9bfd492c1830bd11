# Decommissioning a mirror region deleted its mirrors

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** The decommissioning of the last node of a mirror region exited 0 and deleted the mirror. The rule still listed the region, and
`status` had no warning.

**Cause:** The root checked only the region of the voters. The balancer dropped a mirror whenever no healthy node could take it.

**Fix:** The root refuses that decommissioning. The balancer keeps a mirror until it has a successor. `status` warns of cells that lack a
listed mirror.

**Cost:** A new field of the root's entry, at the new feature level. Below that level the decommissioning is accepted, and waits.

**Test:** `TestLastNodeOfMirrorRegionIsNotDecommissioned`.
