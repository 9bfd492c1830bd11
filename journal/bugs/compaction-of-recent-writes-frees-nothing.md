# Compact never freed the writes of its last 10 s

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** `dbSize` stayed at 100 MB in an idle namespace.

**Cause.** A purge stops at the first event below 10 s, and nothing scheduled a later one.

**Fix.** Each second, the leader of a cell sends the existing `KindPurge` to each namespace with a pending write or with events that are due (`namespace.IsStepDue`). A `physical` compaction whose steps fail now ends with `ErrTimeout`.

**Cost.** None.

**Test.** `simulation.TestLeaderFreesCompactedHistoryOfIdleNamespace`.
