# A recovery kept half of a completed transaction, and did not name it

Found by independent testing of recovery at a6f3282a. After a recovery from a lagging mirror, a transfer had one half for good, and the plan was silent.

**Cause.** The plan listed only open intents. Nothing recorded that an applied version had other parts.

**Fix.** Each node remembers the parts that its replicas apply, in one queue for the cell of each other part, and shortens only the largest queue. A lost cell adds no part,
so traffic between healthy cells cannot displace its last ones. The plan collects those above `lost_after`. It sets `has_more_transactions` unless each surviving cell has a replica
that has applied all its entries since then.

The queues were at first only in memory, so the plan named nothing once all replicas of the surviving part had restarted. Each checkpoint of a cross-cell cell now stores the last 2 MiB of its parts, before the
replicated state, and the log has the later ones. A copy of the checkpoint carries them to a new replica. A merge in the lost interval makes the list incomplete, because the node may lack the parts of the absorbed cell.

**Rejected.** A file for the whole node would have to be written before each checkpoint of any cell, and would not follow a move. A flag in each version would list every transaction of the outage, also those between healthy cells. The keys of the other parts in each version would multiply the size of the history.

**Cost.** Up to 16 MiB for each node, two allocations for each part, and one more round of calls in `recover`. From `FeatureLevelCorrectedApply`, up to 2 MiB in each checkpoint of a cross-cell cell.

**Limit.** The lost part itself is a write of the lost interval, and no survivor has its values.

**Tests.** `TestRecoveryPlanNamesSurvivingPartOfCompletedTxn`, `TestBusyCellDisplacesNoPartOfLostCell`, `TestRestartedSurvivorsNamePartOfCompletedTxn`, `TestCheckpointKeepsPartsOfItsCellWithinLimit`.
