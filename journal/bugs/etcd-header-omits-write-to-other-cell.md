# An etcd header omitted an acknowledged write to another cell

**Found by.** The audit of documented limits at 7bd288b.

**Symptom.** Headers were out of order just after the first etcd call of a node, and between regions whose times differed by more than 500
ms.

**Cause.** A node measured 20 clocks per second from its first call on, but served at once. It ignored offsets above 500 ms.

**Fix.** The first call waits until every node has answered a ping or timed out. Measured offsets count, except those of
[outliers](wrong-clocks-of-one-region-stop-etcd-api-everywhere.md). Above 3 s, a call fails before
it has an effect. Calls that etcd answers with the revision of one member do not wait for a large offset, so leases survive it. A
`serializable` read does not start from the fastest clock, but waits until the slowest has passed its revision, or fails above 3 s, because
a watch may start from its header.

**Cost.** Up to 1 s for the first call. An offset that counts delays or fails the etcd calls on keys of all regions.

**Test.** `TestFirstCompleteTimeBoundsCoverAllClocks`, `TestFirstCallWaitsForMeasurementOfClocks`,
`TestLargeClockOffsetRefusesWritesButNotLeaseCalls`, `TestClockSpreadCountsOnlyProvenOffsets`.

**A future `after_revision`** moved its cell up to 1 s ahead of all clocks, with the same effect. Such a write now waits, once a flag in
pings has told its node that the cluster serves etcd calls. Other clusters keep the lead, which spares their writes the offsets between
regions. The first etcd call of a cluster waits 1.3 s for earlier leads to pass. `TestFutureAfterRevisionStaysWithinTimeBounds` shows both.

**What remains.** An offset below the one-way delay is indistinguishable from an asymmetric path, and the clock of an unreachable node, or a
step since its last pong, is unknown (`TestKnownBugHeaderOmitsWriteAtUnmeasuredOffset`). Waiting out the uncertainty would add a round trip
to the furthest region to each call, and still not cover the last two cases. Any exact order needs a message from every cell or a sequencer
for each call, so no etcd call would succeed during a partition.
