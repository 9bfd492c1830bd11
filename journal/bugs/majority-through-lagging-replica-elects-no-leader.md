# Five replicas elect no leader if only a lagging one reaches a majority

**Found by** `TestDirectedLinkFailures`. Open. A fix is possible, and was not built.

**Symptom.** Two of five replicas are down, and two others do not reach each other. The fifth reaches both, but has a shorter log. The cell refuses requests until a link or a node returns.

**Cause.** Raft grants a vote only to a log that is at least as recent, and copies entries only from a leader. That takes three faults at once; with three replicas it cannot occur.

| Option | Result |
| --- | --- |
| Vote for the shorter log | Loses committed entries |
| Let the candidate fetch the longer log first | A replica would truncate and append without a leader. The library has no such step, and the promises of admission assume that none exists |
| Relay Raft messages through the fifth replica | Safe, since Raft permits any route. Liveness, elections, read confirmation and copies all use direct links, and would need routes too |

**Test.** `TestKnownBugMajorityThroughLaggingReplicaElectsNoLeader`.
