# A recovery continued from an outdated voter, although an abandoned disk had the later writes

**Found by** independent testing of [recoveries that miss each other](recoveries-of-root-that-miss-each-other-share-epoch.md). A corrupt WAL has the same effect.

**Symptom.** Two voters joined again as new nodes, and the third had been down for long. `recover` chose the third, and dropped acknowledged writes that two intact disks held. They were in its lost interval.

**Cause.** Kept checkpoints were read only for a cell without any running replica.

**Fix.** They are also read if a member of the cell is on a retired disk, and are used if its log there is more recent. That excludes a cell in an undecided merge, and a source that has missed a split.

**Cost.** One more survey for such a cell.

**Test.** `TestRecoveryPrefersAbandonedReplicaToOutdatedVoter`.
