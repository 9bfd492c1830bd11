# History was refused after a root recovery

**Found by.** Independent testing of the history fixes. 7bd288b is not affected.

**Symptom.** `history` exited 5 for up to a whole window, even for new keys.

**Cause.** Files that were collected above the floor counted as proof of outdated pins, but a recovered root keeps the older floors of its source.

**Fix.** The retention of a recovered root counts as current if it arrived after the replica was loaded.
Such a root sends all pins to every node, because those above its floors may lie among collected versions.
A first attempt kept the restriction to regions and required a floor above 0, but the floor is 0 until the first window has passed.

**Cost and limits.** In a recovered cluster the retention message has the pins of all regions, and a newly copied replica may refuse until the next one, at most about 10 s.
Versions that the lost root let expire stay absent.

**Tests.** `TestKeyHistoryAcceptsLowerFloorOnlyFromRecoveredRoot`.
