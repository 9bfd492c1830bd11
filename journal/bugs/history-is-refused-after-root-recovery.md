# History was refused after a root recovery

**Found by.** Independent testing of the history fixes. 7bd288b is not affected.

**Symptom.** `history` exited 5 for up to a whole window, even for new keys.

**Cause.** Files that were collected above the floor counted as proof of outdated pins, but a recovered root keeps the older floors of its source.

**Fix.** The retention of a recovered root counts as current if it covers the key and arrived after the replica was loaded.
Such a root also sends the pins above its floors, because they may lie among collected versions.

**Cost and limits.** In a recovered cluster the retention message is larger, and a newly copied replica may refuse until the next one, at most about 10 s.
Versions that the lost root let expire stay absent.

**Tests.** `TestKeyHistoryAcceptsLowerFloorOnlyFromRecoveredRoot`.
