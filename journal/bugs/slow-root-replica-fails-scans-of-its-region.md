# One slow root replica failed the scans of its region

**Found by.** Independent testing of the promises, and of slow disks, at 7437957.

**Symptom.** With 3 s of delay on the node with a region's root replica, every scan through the other nodes of that region failed. With stalled reads of
its cut log, `changes --from-cut` of an old cut failed, and reads at old cuts took 6 to 7 s.

**Cause.** Late pongs keep a node live, and each root call started at the nearest live replica. The client gave up before the second attempt, and its retry was a first attempt again.

**Fix.** The record of slow peers moved from the gateway to `peer.SlowPeers`, and the root client has its own. A replica comes last in each round, even on the calling node,
while its round trip exceeds 750 ms, and for 10 s after a slow call. The time for which a healthy replica may hold a request does not count, nor does a timeout of less than 100 ms plus a round trip.
The limits of [large regions](all-nodes-call-every-root-replica.md) apply before that order, so a round still asks one remote replica at most, and a sync stays in its region for 30 to 60 s.

**Cost.** Root calls cross regions while the regional replica is slow, as they do while it is down. While a cut log is stalled, some attempts still wait for it every 10 s.

**Tests.** `TestCutLookupsAvoidRootReplicaWithSlowNetwork`, `TestCutLookupsAvoidStalledCutLog`, `TestSlowPeersIgnoresWaitsAndShortDeadlines`.
