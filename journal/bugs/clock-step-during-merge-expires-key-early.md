# A clock step during a merge deleted a key early

**Found by** independent testing of clock steps at a6f3282a.

**Symptom.** A key with a TTL of 8 s was gone after 7.8 s, when the clocks stepped during the freeze of a cell whose revision was ahead.

**Cause.** The merge excluded the time from the revision of the frozen cell, which was in the future. It also gave the absorbed deadlines no credit for future time that the left cell had excluded.

**Fix.** The freeze excludes the time from its entry to its revision. The commit excludes the time until that of the left cell resumes. Merge entries carry a flag for this. It needs `FeatureLevelCorrectedApply`.

**Cost.** The keys of the right cell can expire up to 1 s later.

**Test.** `TestClockStepDuringMergeMovesDeadline`, which also replays entries without the flag.
