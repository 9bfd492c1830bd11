# A new leader served nothing for a minute while it flushed its backlog

- **Found by** independent testing of overload at e8e6f35.
- **Symptom.** Both followers synced their history slowly. After 7,000 puts of 32 KiB and the loss of the leader, no get succeeded for 58 s with a flush size of 1 MiB, or for 22 s with a memory budget of 64 MiB.
- **Cause.** A new leader [paused apply](catch-up-from-log-exhausts-memory.md) at the limits of a follower, although those are far below the 256 MiB of log that a follower accepts. It applied one limit per
  flush, and the timeout of 10 s applied to each flush.
- **Fix.** A leader ignores the limit of its cell. It pauses only when the unflushed history of its node exceeds half of the budget by more than the size of its own log since the checkpoint, which the replica
  has held in memory anyway. That includes the log from before a restart. The outage in both cases is now 0.4 s.
- **Rejected.** A bound on the total wait. It would apply a backlog that does not fit, also on healthy disks, and so end the node with all of its cells.
- **Cost.** After a failover, the unflushed history can exceed its share by the size of that log until the next flush.
- **Still open.** A backlog above that limit delays the failover by its flushes. That takes rows that are larger than their entries, or several lagging cells on one node.
- **Tests.** `TestNewLeaderAppliesBacklogOfLogSizeWithoutFlush`, `TestAllowanceOfNewLeaderIncludesLogFromBeforeRestart`, `TestBacklogAboveBudgetDependsOnlyOnBudgetAndAllowance`,
  `TestKnownBugNewLeaderWaitsForFlushOfBacklogAboveBudget`.
