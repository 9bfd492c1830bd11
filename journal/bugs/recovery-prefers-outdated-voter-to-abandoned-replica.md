# A recovery continued from an outdated voter, although an abandoned disk had the later writes

**Found by** independent testing of [recoveries that miss each other](recoveries-of-root-that-miss-each-other-share-epoch.md). A corrupt WAL has the same effect.

**Symptom.** Two voters joined again as new nodes, and the third had been down for long. `recover` chose the third, and dropped acknowledged writes that two intact disks held. They were in its lost interval.

**Cause.** Kept checkpoints were read only for a cell without any running replica.

**Fix.** They are also read if a member of the cell is on a retired disk, and are used if its log there is more recent. A source that has missed splits is replaced if each of its cells has such a checkpoint.

Independent testing of the first version found that it also [chose superseded checkpoints](superseded-checkpoint-displaces-running-replica.md) and [damaged ones](corrupt-kept-checkpoint-displaces-intact-replica.md).

**Open.** The outdated voter remains the source if its cell is in an undecided merge, or if one of the cells that it has missed has no later checkpoint. The plan then lists the other checkpoints, except during a merge.

**Cost.** One more survey for such a cell.

**Tests.** `TestRecoveryPrefersAbandonedReplicaToOutdatedVoter`, `TestRecoveryPrefersAbandonedReplicasToVoterThatMissedSplit`, `recovery.TestKnownBugOutdatedVoterOutranksCheckpointsOfSomeOfItsCells`.

**Since 0.6.** One rule now ranks all copies, which closes the open cases. See [Lineages](../lineages.md).
