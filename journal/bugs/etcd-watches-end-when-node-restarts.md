# A starting node ended etcd watches

**Found by.** Independent testing of the etcd API at 7bd288b.

**Symptom.** A rolling restart closed 30 of 30 watches.

**Cause.** The node answered `ErrNoLeader` until its store was loaded, and `clientv3` does not resume after that.

**Fix.** `Watch` converts its transient errors to `UNAVAILABLE` in one place, and keeps `ErrNoLeader` for clients that require a leader.

**Cost.** None.

**Test.** `TestWatchEndsWithNoLeaderOnlyOnRequest`.
