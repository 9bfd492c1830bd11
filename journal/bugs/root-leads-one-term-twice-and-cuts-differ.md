# The root led one term twice, and cuts differed

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** Replicas of the root returned different cuts for one number.

**Cause.** That of [node-leads-one-term-twice-and-replicas-diverge](node-leads-one-term-twice-and-replicas-diverge.md).

**Fix.** The same.

**Cost.** None beyond that.

**Tests.** The simulation's invariant of one leadership per term covers the root, and the script `election/durable_term` every group.
