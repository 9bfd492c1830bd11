# A connection outlived its certificate after a clock step

**Found by.** Independent testing of clock faults at 7bd288b.

**Symptom.** After the wall clock of a node stepped forward, a watch kept receiving values with an expired certificate.

**Cause.** `WatchPeer` waited for the remaining lifetime on one monotonic timer.

**Fix.** The loop that reloads the files compares the wall clock with the monotonic one, and wakes all such waits after a step. This covers
client and peer connections.

**Cost.** None.

**Tests.** `certificates.TestWatchPeerFollowsClockStep`.
