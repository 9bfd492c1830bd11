# A TTL runs from its commit

**Problem.** A deadline is computed from the time of its entry, before replication. Leaders measured each slow commit and replicated its delay, by range of
deadlines. That had two defects which five patches had not removed. A leader that died before its delay committed let the TTL run from the proposal. And the 64
ranges merged, so keys that were written before or between slow commits expired up to 2 s late (`TestSlowCommitsDelayNoExpiryOfOtherKeys` failed on 3 of 3 seeds).

| Option | Result |
| --- | --- |
| Restart every TTL at an election | Repeated elections postpone an expiry for ever. |
| Expire nothing for a fixed time after an election | No help for a TTL of a minute whose commit was slow: its deadline is long after the pause. |
| A fixed grace of 2 s for the records from before an election, and longer commits count as outages | Correct, but each rolling restart makes all keys 2 s late. `TestFaultsNeitherShortenNorRestartTTLs` permits 1 s. |
| The same with 0.5 s | Each commit above 0.5 s would move all deadlines of its cell, and those moves add up. |
| Followers measure too, and the ranges stay | Ends the first defect only. |
| **Each replica times each record in memory, and one replicated grace period limits those times** | Chosen. |

The rejected options were reasoned, not built. Without any replicated fact, a restarted replica cannot tell a commit of 2 ms from one of 2 s, so it must either
expire early or assume the worst. One length and one deadline are the least that avoids both. `internal/cell/commit_timing.go` has the protocol.

**What makes it safe.** The apply time of any replica is an upper bound of the commit time. The state records since when deadlines have been written without a
report, so a successor reports for a leader that died. That report is limited to the measured time since then, so an outage does not count twice.

**Costs.**

- One clock reading for each entry, and 8 bytes for each lease. The index entries of keys had an unused field.
- A cell that writes deadlines adds a command to at most ten entries a second, or to each while commits take over 0.2 s. It needs no entry of its own.
- Each cell first had a report, whatever it stored. That one command changed the trace of `TestFlowControlWithSlowMajority`, whose seed 1 then had an outage of 2.1 s against a limit of 2 s.
  Over 48 seeds, 3 exceeded the limit before and 4 after, so that margin is independent of this design. A cell with only plain writes now gets no report, and keeps its state format.
- A leader gives the records from before its restart 0.2 s more. After a slow commit it gives them that commit's length, until the last slow deadline has passed.
- Records with the same deadline in microseconds share the longer delay. So do those beyond 256 ranges or 4,096 records within one grace period, until earlier ones are deleted.
- The apply rules of the replicated delays stay for stored entries, in `legacy_commit_delays.go`.

**Deadlines that moved without an outage.** A follower forgot its previous leader when it applied an entry in a later term, or before it had a cluster time. Once
elected, it took the whole distance to that entry for an offset of clocks. It now keeps the leader if all voters are in one region, and learns it at the next tick after a
start. `TestFailoversWithinRegionMoveNoDeadline` failed on 2 of 60 seeds before. A node that is elected before it has heard from any leader, or with no entry after its checkpoint, still moves the deadlines by that
distance, because it cannot know of a step of the clock before its start. A first version of the test restarted the leader within 0.3 s, which is the first case, and 2 of its seeds hit the second.

**Unapplied writes.** A leader limits an expiry to the revision of its cell while it has an unapplied proposal. It detected that by comparing the time of the proposal with
the revision, which `after_revision` can put ahead. A slow put then expired at its commit (`TestTTLRunsFromSlowCommitBelowRevisionOfCell`). It now compares the times of the entries.

**Tests.** The simulation checks every expiry against the first apply of its deadline (`ttl_invariant.go`), and `internal/cell/commit_timing_test.go` has the cases of restarts.
