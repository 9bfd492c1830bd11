# A slow commit shortened a TTL

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** A put with a TTL of 3 s took 1.4 s to commit, and its key was gone 1.9 s later.

**Cause.** A deadline is computed from the time of its entry, which precedes replication.

**Fix.** The leader measures each commit of a deadline. It proposes delays above 50 ms at once, by range of deadlines, and the cell adds them before
it expires anything. Moving all deadlines was rejected: the delays would add up for long TTLs, and a cell that is always slow would expire nothing.

**Remaining limit.** If the leader fails between a slow commit and the commit of its delay, that TTL runs from the proposal, which is still after the
start of the call. No test shows it: a simulated leader that was killed at its acknowledgement left the put unapplied, so its successor measured the delay. It needs followers that have applied the put,
as when [the delay had waited in a queue](key-group-backlog-makes-slow-commit-expire-early.md).

[A later design](../commit-timing.md) has replaced the delays, and has no such limit.

**Cost.** Deadlines between two close, delayed ones get their delay. A slow cell commits one more command per round trip. The cell state has format 3.

**Test.** `TestTTLRunsFromSlowCommit`, `TestCommitDelaySurvivesRestart`.
