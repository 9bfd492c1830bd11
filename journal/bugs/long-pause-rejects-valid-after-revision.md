# A long pause made valid writes invalid

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** After a pause of 5.6 s, a node rejected the revision of a peer's write as far ahead of cluster time.

**Cause.** That of [short-pause-sets-cluster-time-back](short-pause-sets-cluster-time-back.md): its time was back by the length of the pause.

**Fix.** The same.

**Cost.** None.

**Tests.** `TestPauseBeforeAdjustMovesNoTime`, with 5.6 s.
