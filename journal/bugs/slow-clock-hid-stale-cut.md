# A slow clock hid a stale cut

**Found by.** A review of the documented limits at 7bd288b.

**Symptom.** An isolated node served its old cut as current for longer by the offset of its clock.

**Cause.** Only cluster time measured the age of the cut.

**Fix.** The root replica must also have applied the cut within 2 s of its monotonic clock.

**Cost and limits.** A cut still counts as current for 2 s, as does a range that lags by less.

**Tests.** `TestIsolatedNodeWithSlowClockRefusesOldCut`.
