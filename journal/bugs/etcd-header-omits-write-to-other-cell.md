# An etcd header omitted an acknowledged write to another cell

**Found by.** The audit of documented limits at 7bd288b.

**Symptom.** Headers were out of order just after the first etcd call of a node, and between regions whose times differed by more than 500
ms.

**Cause.** A node measured 20 clocks per second from its first call on, but served at once. It ignored offsets above 500 ms.

**Fix.** The first call waits until every node has answered a ping or timed out. Measured offsets count,
[also large ones](wrong-clocks-of-one-region-stop-etcd-api-everywhere.md). Above 3 s, a call fails before
it has an effect. Calls that etcd answers with the revision of one member do not wait for a large offset, so leases survive it. A
`serializable` read does not start from the fastest clock, but waits until the slowest has passed its revision, or fails above 3 s, because
a watch may start from its header.

**Cost.** Up to 1 s for the first call. An offset that counts delays or fails the etcd calls on keys of all regions.

**Test.** `TestFirstCompleteTimeBoundsCoverAllClocks`, `TestFirstCallWaitsForMeasurementOfClocks`,
`TestLargeClockOffsetRefusesWritesButNotLeaseCalls`, `TestClockSpreadCountsOnlyProvenOffsets`.

**A future `after_revision`** moved its cell up to 1 s ahead of all clocks, with the same effect. Such a write now waits, once a flag in
pings has told its node that the cluster serves etcd calls. Other clusters keep the lead, which spares their writes the offsets between
regions. The first etcd call of a cluster waits 1.3 s for earlier leads to pass. `TestFutureAfterRevisionStaysWithinTimeBounds` shows both.

**An offset below the one-way delay** is indistinguishable from an asymmetric path, and 7437957 counted only proven offsets. The time bounds
now cover every offset that one recent pong does not exclude. The intersection of successive pongs is not used for that, because a slewing
clock leaves it. A delayed pong replaces a narrower one only as that ages. A call first waits until some clock has certainly reached its
revision, so cells still never lead all clocks. `TestPossibleClockSpreadCoversUnprovenOffsets` and `TestTimeBoundsCoverClocksOfAllRegions` show it.

Medians of `clientv3` on `cutline dev`, with three shared cores and one run each. The furthest of three regions was 80 ms away.

| | One region, before | After | Three regions, before | After |
| --- | --- | --- | --- | --- |
| Put, ms | 1.6 | 2.6 | 1.7 | 85 |
| Get, ms | 1.6 | 2.4 | 1.8 | 85 |
| Creation of a watch, ms | 4.9 | 5.3 | 5.0 | 128 |
| Renewal, ms | 1.3 | 2.5 | 1.7 | 1.1 |
| Lock and unlock, ms | 5.2 | 9.9 | 7.4 | 339 |
| 256 callers, operations/s | 19,163 | 20,304 | 14,109 | 3,072 |

At first that wait also [delayed each resumed watch](etcd-watches-resume-one-round-trip-each.md). The headers of lease calls, which may be
stale as in etcd, wait only while the bounds are within 50 ms.

**Steps, suspends and revisions that lead their clock** were unknown until the next pong, or for good, and a30d092 forgot a silent clock after a
minute. A call now surveys all nodes before it starts, for their time and their highest revision, and again before it answers. Only a node that does not answer
within 1 s is estimated, and that estimate does not expire while a cell of that node has no majority that answers. It needs `FeatureLevelExtendedState`.
Announcing each step in advance would have saved the surveys, but a suspended node does not know of its lag. `TestSurveyCovers...` and
`TestHeadersFollowSurveyInsteadOfEstimate` show it. The same method as above gave:

| | One region, a30d092 | After | Three regions, a30d092 | After |
| --- | --- | --- | --- | --- |
| Put, ms | 2.6 | 2.4 | 86 | 167 |
| Get, ms | 3.4 | 3.0 | 86 | 168 |
| 256 callers, operations/s | 12,090 | 9,066 | 2,689 | 1,306 |

A node that serves etcd calls sends up to 10,000 survey requests a second. A node that fails silently pauses the etcd calls of all regions for up to 1 s.

**What remains.** A cut-off cell must keep acknowledging writes at revisions from its own clock, and no message tells the other side of a step
(`TestKnownBugSurveyOmitsClockStepBeyondPartition`). An exact order would fail every etcd call on both sides for as long as any cell is unreachable, which contradicts the promise that
a cell with a majority accepts writes. The headers of lease calls stay estimated, because a survey would let a dying node delay the renewals of all holders.
