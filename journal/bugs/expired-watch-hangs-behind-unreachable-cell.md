# An expired watch ran on behind an unreachable cell

**Found by.** Independent testing of the history fixes. 7bd288b is not affected.

**Symptom.** A default watch that had expired in a healthy cell listed that cell as lagging, and never failed.

**Cause.** The error of a cursor waited until every other cursor had delivered through its position.

**Fix.** A default watch raises the error once only unreachable cells hold it back.

**Cost and limits.** The error comes after the 5 s in which a cell counts as reachable. An ordered watch still fails as unavailable.

**Tests.** `TestUnreachableCellDoesNotWithholdErrorOfWatch`.
