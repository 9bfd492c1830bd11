# A connection outlived its certificate after a clock step

**Found by.** Independent testing of clock faults at 7bd288b.

**Symptom.** After the wall clock of a node stepped forward, a watch kept receiving values with an expired certificate.

**Cause.** `WatchPeer` waited for the remaining lifetime on one monotonic timer.

**Fix.** The loop that reloads the files compares all expiries with the wall clock, four times a second. This covers client and peer
connections.

A first attempt detected steps between two ticks. It failed on real processes, where the clock went back and forth within one tick while the
connection opened.

**Cost.** One map entry for each distinct expiry, until then.

**Tests.** `certificates.TestWatchPeerFollowsClockStep`.
