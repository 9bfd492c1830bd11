# A recovery of an unsaved child never reported its parent

**Found by** `TestCopyWithUnsavedChildBecomesItsSource`, whose load read from a lost interval that no result had named.

**How it showed.** `recover --prefix` of a child that its source had not saved also recovers the parent. The later polls listed only the child, so the result lacked the
interval of the parent, and the Go client, which waits for each started cell, would end with an unknown outcome.

**Cause.** The polls found the cells of one source by the equal ends of their intervals. A child with its own replica has its own end.

**Fix.** `listCellsOfSources` compares the epoch, which all cells of one plan share. A repeated command can now also list a neighbour that an earlier one has recovered on that node.

**Test.** The same test now requires the parent in the result. It failed in 15 of 20 seeds without the fix.
