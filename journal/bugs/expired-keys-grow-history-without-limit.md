# Expired keys grew the history of a namespace without limit

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A namespace of 16 MiB had 179 MB after 90 s of puts with short leases.

**Cause.** A write purges in proportion to its own history. An expiry adds the value, and purged nothing.

**Fix.** Each second, the leader of a cell sends the existing `KindPurge` to each namespace with a pending write or with events that are due (`namespace.IsStepDue`).

**Cost.** None.

**Test.** `simulation.TestLeaderBoundsHistoryOfExpiredNamespaceKeys`.
