# An isolated node served a superseded cut as current

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** Just after a partition, a scan of the latest cut omitted a write that `cut wait` had confirmed on the other side.

**Cause.** A root replica called its cut current for up to 2 s, unless it had noticed the loss of its leader.

**Fix.** A replica confirms each request with `require_current` by a read index. It fails the request while it has no leader and a recent cut, so the
caller waits out an election. A bound that the leader grants was rejected: the leader would have to wait it out before it published a cut without
that replica, so one silent region would delay all cuts.

**Cost.** Each scan, backup, pin or feed that defaults to the latest cut takes one round trip to a majority of the root, which is 70 to 200 ms between
regions. `cut latest`, and reads that name a cut or a time, still need no leader.

**Tests.** `TestIsolatedNodeRefusesSupersededCut`, `TestCurrentCutIsServedAcrossRootElection`.
