# An hourly schedule pinned at a half hour

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** `Australia/Lord_Howe` got an extra pin at 01:30 when its clocks went back.

**Cause.** The rest of the hour was added as a duration.

**Fix.** A result inside the same hour continues to the next full hour.

**Cost and limits.** None.

**Tests.** `TestHourlyPinsAcrossClockChanges`.
