# The result of `recover` omitted a cell that it had recovered

Found by `TestCopyWithUnsavedChildBecomesItsSource`, which failed for 5 of 30 seeds at a6f3282a. A recovery of a child also recovered its parent, but the final result had only the child, so no output named the parent's lost interval.

**Cause.** The result grouped the cells of one source by the end of their interval. That end includes a margin for the silence of each cell, and so can differ.

**Fix.** It groups them by their epoch, which one command shares.

**Cost.** The result can also list an earlier recovery of a related cell from the same node.

**Test.** The same test, which now requires the parent.
