# Catching up from the log needed unbounded memory

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** A node with 4 MiB of data exceeded 2.5 GiB at each start, after it had missed writes whose entries are much smaller than their rows.
- **Cause.** A replica applied all committed entries in one turn. Only leaders checked the unflushed history, and the limits of followers counted entry bytes.
- **Fix.** A follower pauses apply until its own flush ends, at twice the leader's backlog limit, or when the node's unflushed history exceeds half of its budget. The condition also makes a
  checkpoint due. Unapplied entries keep counting against the limit on the log.
- **Cost.** A follower catches up no faster than it flushes, and stops applying while its flushes fail.
- **What remains.** A leader never pauses, because it must serve while its flushes fail, so a paused follower that wins an election applies its backlog at once. So does a replica that is
  fenced, removed or chosen as the source of a recovery. One entry is never divided.
- **Tests.** `TestApplyWaitsForTheFlushBacklog`, `TestFlushBacklogFollowsTheBudgetBetweenTicks`.
