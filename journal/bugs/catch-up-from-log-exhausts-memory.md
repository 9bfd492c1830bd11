# Catching up from the log needed unbounded memory

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** A node with 4 MiB of data exceeded 2.5 GiB at each start, after it had missed writes whose entries are much smaller than their rows.
- **Cause.** A replica applied all committed entries in one turn. Only leaders checked the unflushed history, and the limits of followers counted entry bytes.
- **Fix.** A follower pauses apply until its own flush ends, at twice the leader's backlog limit, or when the node's unflushed history exceeds half of its budget. The condition also makes a
  checkpoint due. Unapplied entries keep counting against the limit on the log.
- **Cost.** A follower catches up no faster than it flushes, and stops applying while its flushes fail.
- **Other roles.** A paused follower still applied its backlog at once when it was elected, fenced, removed or chosen as the source of a recovery. It now pauses in each of these roles, a leader
  until it has applied an entry of its own term. That delays the first request after such a failover, and the removal or the recovery, by the flushes. A leader now has
  [a higher limit](new-leader-waits-a-minute-for-flushes.md).
- **Failing flushes.** Once a flush had failed or a pause had lasted 10 s, a leader, a removal and a recovery applied the rest at once: 84 MB with a budget of 16 MiB in the simulation. They now stop at
  the whole budget plus their log. The ordinary limit would be too low, because a leader must serve reads on a full disk. At the new one, a leader transfers its role, and a removed replica is deleted with
  its unapplied entries, unless it is fenced or they include a split. Those two, and the source of a recovery, wait for a flush.
- **What remains.** One entry is never divided.
- **Tests.** `TestApplyWaitsForTheFlushBacklog`, `TestFlushBacklogFollowsTheBudgetBetweenTicks`, `TestLaggingReplicaWaitsForFlushInEveryRole`, `TestLeaderStopsWaitingForStalledFlush`,
  `TestBacklogAfterFailedFlushStaysWithinWholeBudget`, `TestRemovalDropsBacklogWithoutSplitAfterFailedFlush`, `TestElectedFollowerWithFailingFlushesKeepsBudgetAndYields`.
