# The recorded acquisitions of a cell were outside the memory budget

**Found by** a comparison of the documents with the code at c5dc526. It was not reproduced on real processes.

**Symptom.** A cell keeps about 512 acquired keys of each lease, even deleted ones. `--memory-budget` did not count them, for any number of leases.

**Cause.** `Cell.GetMemoryBytes` omitted `acquisitionTable`.

**Fix.** The table counts its keys and an estimate of 224 bytes for each entry, as part of the indexes of the cell. Apply does not depend on that figure.

**Cost.** A node with many conditionally put leased keys reaches its budget earlier, and such cells split earlier.

**Test.** `TestMemoryOfCellIncludesAcquisitionsOfDeletedKeys`.
