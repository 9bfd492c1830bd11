# A recovered cell with one voter cannot read the keys of an interrupted transaction

**Open.** No fix was tried. Release 0.4 has it too.

**Found by.** Independent testing of recoveries at f5ada475.

**Symptom.** Two of three nodes were lost during transactions across cells, and all groups were recovered on the third. `list`, `scan` and `backup` exited 5 with
`is in doubt` or `locked by an unresolved transaction` until other nodes ran. [The docs](../../docs/recovery.md#what-recover-does) promise that such a cell serves all reads.

**Cause (from the code).** `checkWrite` lets a sole voter propose only advances, so it can neither decide a transaction nor resolve an intent.

**Possible fix.** A sole voter would accept those commands. A decision must then not reach another cell from one disk, because a second recovery could lose it and decide otherwise.

**Test.** `TestKnownBugRecoveredSoleVoterKeepsKeysInDoubt`. It also shows that the key has its committed value once the cell has further voters.
