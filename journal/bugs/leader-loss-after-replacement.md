# Loss of the leader at the end of a replica replacement (open)

**Symptom.** `TestDamagedReplicaWaitsForIntactOne/corrupt_values` failed once: a write was refused for 90 s, with two of three nodes running.
The logs show no lost write and no wrong answer; the test ended before its last read of all writes.

**Cause, from the logs.** Node 4 replaced node 2. The leader, node 1, applied the end of the joint configuration at 26.092-26.093 s.
The test saw complete replication and killed it; its connections closed at 26.101 s. In groups 2, 3 and 4, neither survivor had applied that entry.
They stayed in the joint configuration, whose outgoing voters {1, 2, 3} have no majority without node 1. In group 1, node 3 had applied it, and became the leader.

**Proposed fix, not built.** Report a replacement as complete only when the other voters have applied the final configuration.
Check whether the safe-to-stop check has the same window. First reproduce the failure in the simulation, by killing the leader when it applies that entry,
and confirm that its restart ends the outage. The test is unchanged.
