# Five replicas elected no leader if only a lagging one reached a majority

**Found by** `TestDirectedLinkFailures`, in 19 of 60 seeds. The test was then made to excuse the case.

**Symptom.** Two of five replicas are down, and two others do not reach each other. The fifth reaches both, but has a shorter log. The cell refused requests until a link or a node returned.

**Cause.** Raft grants a vote only to a log that is at least as recent, and copies entries only from a leader. With three replicas, the voter that refuses can lead instead.

| Option | Result |
| --- | --- |
| Vote for the shorter log | Loses committed entries |
| Relay Raft messages through the fifth replica | Safe, but liveness, elections, read confirmation and copies would all need routes |
| Let the candidate fetch the more recent log | Chosen |

**Fix.** From its second campaign on, a candidate among four or more voters asks each voter that refuses it for the missing entries, or copies a checkpoint if those are gone. It passes
them to the library as an append without a sender, and acknowledges nothing. It starts a new term before it replaces entries, since the leader of its term could otherwise commit the
replacements by their index. `multiraft/log_fetch.go` has the argument.

**Cost.** Two new peer messages. A node of an earlier release drops the request with a warning, so the fix needs the candidate and those voters upgraded.

**Tests.** `TestMajorityThroughLaggingReplicaElectsLeader`, and the script `election/log_fetch`. `TestDirectedLinkFailures` again requires a commit whenever one replica reaches a majority, and passes 60 seeds.
Both cases of the first test fail with the fetch disabled.
