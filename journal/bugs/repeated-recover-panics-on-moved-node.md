# A repeated recovery crashed a source that had started on a copy

**Found by** independent testing of returning nodes at 7bd288b.

**Symptom.** The node with the last replica panicked. In the simulation it applied entries twice instead.

**Cause.** Each admission on a copy restarted the Raft library from the checkpoint, also a second one under a loaded Machine.

**Fix.** Each replica records that it has its floors, and takes them at most once.

**Cost.** None.

**Tests.** `TestFencedReplicaOnAcceptedCopyBecomesSource`.
