# A recovered cell with one voter could not read the keys of an interrupted transaction

**Found by.** Independent testing of recoveries at f5ada475. Release 0.4 has it too.

**Symptom.** Two of three nodes were lost during transactions across cells, and all groups were recovered on the third. `list`, `scan` and `backup` exited 5 with
`is in doubt` or `locked by an unresolved transaction` until other nodes ran. [The docs](../../docs/recovery.md#what-recover-does) promise that such a cell serves all reads.

**Cause.** `checkWrite` let a sole voter propose only advances, so it could neither give a verdict nor resolve an intent.

**Fix.** A sole voter also proposes Settle, and the Resolve of an intent that it has. Neither acknowledges a write. The loss of that disk needs another recovery, and these rules cover it:

| Lost with the disk | Why that is safe |
| --- | --- |
| A Resolve | The sole voter answers it with an unknown outcome, so the home keeps its decision until two voters confirm it. |
| An abort marker | The next recovery makes the votes of that attempt stale. |
| A decision that the source alone had | Its revision is in the next lost interval, as with any lost decision. |

**Cost.** The home repeats its Resolve until the part has a second voter.

**Test.** `TestSoleVotersServeKeysOfInterruptedTxn` and `TestHomeKeepsDecisionThatOnlySoleVoterHasResolved`. The invariant that a sole voter commits no write now exempts versions
at or below the end of its lost interval, for the keys that an intent has locked for writing, in the entry that resolves it.
