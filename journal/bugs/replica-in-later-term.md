# A replica in a later term never rejoined its group

**Symptom.** Seed 9784 of `TestRandomFaults`, the only failure in 10,000: 30 s after the last fault, one root voter had no leader,
while the other two kept committing. The group had lost its redundancy until the next election. No answer was wrong.

**Cause.** The voter had won a pre-vote and raised its term, but its election failed and the old leader kept its majority. Raft
resolves that by answering each message of the earlier term with an empty `MsgAppResp`, whose term deposes the leader. The host drops
a `MsgAppResp` that repeats the last one, to keep commit notices unanswered, and only a `MsgApp` resets that state. The first
response was lost. The leader then sent only heartbeats, and every response to them was dropped as a repetition.

**Fix.** `deliverResponses` in `internal/consensus/multiraft/ready.go` always sends a response without an index.

**Test.** `TestInterruptedElectionLeavesNoReplicaBehind` in `internal/tools/simulation` interrupts an election at each of its steps and
then loses messages to the leader; without the fix, six of eight seeds fail. `TestEachHeartbeatOfAnEarlierTermIsAnswered` in
`internal/consensus/multiraft` checks the responses.
