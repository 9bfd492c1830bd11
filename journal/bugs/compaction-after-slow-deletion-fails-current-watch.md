# A compaction after a slow deletion failed a current watch

**Found by.** Independent review of the code at a6f3282a.

**Symptom.** After a deletion whose steps took over 10 s, a compaction canceled a watch before it had any of the events.

**Cause.** The age of an event ran from the step that wrote it.

**Fix.** It runs from the last event of its revision, or from the first of the next one if a batch does not reach the last. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** One more search for each 32 purged events.

**Test.** `cell.TestNamespaceKeepsEventsOfSlowWriteAfterItsLastStep`.
