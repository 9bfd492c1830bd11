# A short pause set cluster time back

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** After pauses of 190 ms, a node stayed about 95 ms behind, and puts got revisions below returned etcd headers.

**Cause.** The readings of the peers were extrapolated to the start of a tick, and `Adjust` read the own clock later. A pause in between looked like a
lead, which was clamped. The time of the majority of regions had the same error.

**Fix.** `Adjust` receives the instant of the readings, and evaluates everything at it.

**Cost.** None.

**Tests.** `TestPauseBeforeAdjustMovesNoTime`.
