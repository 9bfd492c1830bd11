# One slow region set the first time of all regions

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** With the clocks of one region of three 30 days behind at `init`, all revisions were 30 days old for 8 s.

**Cause.** A starting region selected the wall time that most regions confirmed, and then replaced it by the time of the only region that was valid
already.

**Fix.** A confirmed wall time is not lowered.

The creation time was also that of the slowest region, so times between it and `init` read as empty. It is now at most 2 s below the median of the
regions, and no node starts below it. With two regions the slower one still counts, as it does for the first revisions.

**Cost.** None. A cluster keeps the creation time that it has.

**Tests.** `TestOneSlowRegionDoesNotSetStartTime`, `provision.TestCreationTimeIsLowestPossibleClusterTime`.
