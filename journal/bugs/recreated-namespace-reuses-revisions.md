# A recreated namespace reused its revisions

**Found by.** Independent review of the manual at a6f3282a.

**Symptom.** A compare-and-swap with a revision of the deleted namespace overwrote a key of the new one.

**Cause.** Each namespace started at revision 1, and nothing recorded that a name had been used.

**Fix.** The removals in the directory have the name. If one may have had the name of a new namespace, the root negates its `CreatedAt`, so it starts at the revision of its cell, as after a restore. This needs `FeatureLevelCorrectedApply`.

**Cost.** After 256 deletions, or one by release 0.4, every new namespace starts at the time in microseconds.

**Test.** `state.TestReusedNameStartsAboveEarlierRevisions`, which also replays the earlier level.
