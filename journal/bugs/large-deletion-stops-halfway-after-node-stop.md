# A large etcd deletion stayed half done after its node stopped

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** 188,000 of 200,000 keys stayed in native reads, and watches had no event, until the next etcd call.

**Cause.** Only nodes that served a call ran the steps.

**Fix.** Each second, the leader of a cell sends the existing `KindPurge` to each namespace with a pending write or with events that are due (`namespace.IsStepDue`).

**Cost.** One local read for each namespace and second.

**Test.** `simulation.TestLeaderCompletesDeletionOfNamespaceKeys`.
