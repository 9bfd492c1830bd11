# A leader without a valid clock refused all writes

**Found by** independent testing of network faults at 7bd288b.

**Symptom.** With regional round trips of 110 ms, a restarted node regained its leaderships and refused every write.

**Cause.** A starting node discarded every regional clock reading whose round trip exceeded 100 ms. Its cell replicas reported that they were ready to
lead nevertheless.

**Fix.** A replica without cluster time is not ready to lead, and transfers the leadership if it wins an election. It may still campaign, because a
cell in which no clock is valid can serve reads. After 1 s, a starting node accepts readings with round trips of up to 1 s, as lower bounds, so they
cannot put it ahead of its region.

**Cost.** Such a node can be behind its region by the one-way delay, until round trips are below 100 ms again.

**Tests.** `TestNodesValidateClocksOverSlowRegionalLinks`, and the script `election/invalid_clock` of `multiraft`.
