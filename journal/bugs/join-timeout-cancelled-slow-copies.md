# A copy that needed over 30 minutes never finished

**Found by:** reading the limits of throttled copies at 7bd288b.

**Symptom:** The leader cancelled a move 30 minutes after its start, and the balancer began it again. At the floor of the throttle, that is
a cell of about 1 GB.

**Cause:** The timeout ignored whether the new replica was copying.

**Fix:** A replica whose first copy has run for a minute sets the congestion flag of its heartbeat replies, which had no meaning for a
learner. The timeout runs from the last such reply.

**Cost:** A cell does not split for as long as its copy runs.

**Test:** `TestThrottledMoveOutlastsJoinTimeout`.
