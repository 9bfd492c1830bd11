# A node led one term twice, and replicas diverged

**Found by** independent testing of consensus at 7bd288b.

**Symptom.** After a slow WAL write, a kill and two partitions, 8 of 12 acknowledged keys were missing on one replica for good.

**Cause.** With `AsyncStorageWrites`, the Raft library sends `MsgVote` at once, delays only the candidate's own vote, and elects it by any majority. A
candidate led a term that its disk lacked, restarted, and won that term again, because a voter repeats its vote. Its two logs had different entries
with equal terms and indexes.

**Fix.** `raftnode` returns `MsgVote` with the messages that wait for the WAL. Holding the received votes instead was rejected on paper: a delayed
vote for a longer log that was never durable could arrive after the restart.

**Cost.** An election or a transfer takes one more fsync, because those of the candidate and of the voters no longer overlap.

**Tests.** The simulation has the invariant that no term is led twice, and each random run ends with a power loss of a candidate whose WAL is stalled.
`TestRestartedCandidateLeadsNoTermTwice` violates the invariant without the fix, which is also the deliberate fault `request_votes_before_fsync`. The
script `election/durable_term` shows the order.

## The other messages

Checked against `raft.send` and its callers in the library, v3.6.0.

| Message | What it relies on | Why that is safe |
| --- | --- | --- |
| `MsgAppResp`, `MsgVoteResp`, `MsgPreVoteResp` | Entries, term and vote | The library holds them for the WAL. |
| `MsgPreVote` | Nothing | It changes no state, and a real vote follows. |
| `MsgApp`, heartbeats, `MsgTimeoutNow`, checkpoint offers, announcements, leader claims | The leader's term | It is now durable before any vote for it exists. The leader's own entries count for a commit only once they are durable. |
| The first term of a split's child | That the parent's term has one leadership | It follows from the same rule, as do the root's elections. |
| Heartbeat replies, and replies to read probes | That the sender has not voted in a later term | Such a vote leaves only after its term is durable. |
| Membership notices | A committed entry | It is durable on a majority. |
| Admission replies | The sender's term and last entry | They did not wait; see [copies-wait-for-entry-that-was-never-durable](copies-wait-for-entry-that-was-never-durable.md). |
| A child's acknowledgements | That its split is committed | The commit index was not durable; see [recovery-after-split-invents-a-value](recovery-after-split-invents-a-value.md). |
