# A pause and a failover shortened a TTL

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** A TTL of 5 s ended after 4.3 s.

**Cause.** That of [short-pause-sets-cluster-time-back](short-pause-sets-cluster-time-back.md).

**Fix.** The same.

**Cost.** None.

**Tests.** `TestPauseBeforeAdjustMovesNoTime`.
