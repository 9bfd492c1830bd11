# The wrong clock of one node failed etcd calls in all regions

**Found by.** The review of the [outage for a whole region](wrong-clocks-of-one-region-stop-etcd-api-everywhere.md) at a30d092.

**Symptom.** While the cluster time of one node was over 3 s from the others, etcd calls on keys failed with `FAILED_PRECONDITION`. A wrong wall clock alone never
did that. It took a suspend or a jump of the monotonic clock, on a node whose regional peers were unreachable or slower than 100 ms.

**Cause.** Such a node never corrected its time. A clock that was ahead counted although it had assigned no revision, and for a minute after its node had stopped.

**Fix.** A node that is over 1 s behind also follows slow readings of its peers, which are lower bounds, and without any reading the time of most regions. The
[survey](etcd-header-omits-write-to-other-cell.md) counts a single clock that is far ahead only through the revisions of the cells. It drops that clock after 1.5 s of
silence if a majority of each of its cells answers.

**Cost.** Calls can pause for 2.5 s when the offset appears. A node without regional readings pings each other region once a second.

**What remains.** Revisions that such a node has assigned must be waited out. With two regions, a node that no regional peer answers has no majority to follow.

**Test.** `TestWrongClockOfOneNodeFailsNoSurvey`.
