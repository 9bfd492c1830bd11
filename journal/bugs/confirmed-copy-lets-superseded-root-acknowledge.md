# `CONFIRM_COPY` made a superseded root accept changes

**Found by.** Independent testing of upgrades and copies, after the fixes that caused it.

**Symptom.** A rule was acknowledged by a root that had returned in isolation, and was then dropped.

**Cause.** Any pending recovery counted as the statement of an operator that the silent nodes are stopped, also the automatic one of copies.

**Fix.** A command confirms the root only if it is manual, and recovers the root or names each silent root replica and a node of each silent region.

**Cost.** None.

**Test.** `TestConfirmedCopiesDoNotOpenSupersededRoot`.
