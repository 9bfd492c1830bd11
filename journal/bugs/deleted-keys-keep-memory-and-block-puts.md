# Deleted keys kept their index memory

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** After imports and deletions in successive cells, a cluster without keys stayed above its memory budget and refused all puts until a restart.
- **Cause.** Hash segments never merged, and the vectors of record locations and of leaves only grew: about 33 bytes for each key at a table's peak.
- **Fix.** A deletion gives the freed record ID and any freed leaf to the last one, so both vectors shrink. Sibling hash segments merge at half of their capacity. An empty table releases
  everything. This covers the expiry index and the parent of a split. A rebuild below a threshold was rejected, because it would pause the loop or hold two tables.
- **Cost.** A deletion also updates the two index entries of the renumbered record; the time was not measured. A table that was large keeps about three pages until it is empty.
- **Tests.** `TestDeletedRowsReturnTheirMemory`, `TestCompactionMovesAnEmptyLeaf`.
