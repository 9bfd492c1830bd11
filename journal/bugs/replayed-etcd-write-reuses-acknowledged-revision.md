# A replayed etcd write can reuse an acknowledged revision (open)

Found by independent testing of the fix for [changed etcd revisions](recovery-changes-revision-of-etcd-write.md), which introduced it.

An isolated leader stores a put that it cannot commit. Its successor acknowledges another put of that key at the same etcd revision. Both other disks are lost, and the source replays its put with that revision.

**Tried.** A leader that has kept running knows that it has acknowledged none of its tail, and replays it above the lost interval. After a restart its disk equals that of a leader which has
acknowledged the tail, so one of the two cases gets the wrong treatment. The fix serves the usual one, a power loss of the region.

**Untried.** A durable record of the end of a leadership. It would leave only a replica that lost power before it noticed.

**Tests.** `TestTailOfRunningDeposedLeaderReusesNoEtcdRevision`; `TestKnownBugTailOfRestartedDeposedLeaderReusesEtcdRevision`.
