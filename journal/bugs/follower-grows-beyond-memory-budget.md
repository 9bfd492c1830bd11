# A follower grows beyond its memory budget (open)

**Found by** an audit of the documents at a6f3282a.

**Symptom.** While its cell has a majority with space, a follower or a mirror applies every put. In the simulation, one with a budget of 1 MiB holds over 10 MiB, and a real node with 16 MiB held 141 MiB after 1,200 puts.
Unless the balancer finds
a target in time, a smaller or fuller node thus runs out of memory, with all its replicas.

**Cause.** The budget makes only a leader refuse puts, for itself or for a follower that its majority needs.

**Failed attempt.** Pausing the follower at 125% of the budget, as [on a full disk](follower-outside-quorum-fills-its-disk.md), left the test's result unchanged. The follower falls behind the retained log, and
then loads the checkpoint of the leader, with the whole table. It cannot ignore that offer: it has no size, and the follower cannot tell from it whether the leader still commits, so a broken
link to the third voter would stop the cell for good. A fix needs both in the offer, which changes the peer protocol.

**Not built.** Heartbeats now [tell a full follower that it is needed](paused-follower-stalls-cell-repeatedly.md), so it could defer that copy. That would not bound its memory: the
child of a missed split copies at once, and so does every paused cell after one failure, when the majority depends on this node. Meanwhile all its followers would lag.

**Test.** `simulation.TestKnownBugFollowerGrowsBeyondMemoryBudget`.
