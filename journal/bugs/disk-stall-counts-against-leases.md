# A disk stall of up to 4 s moved no deadline

**Found by** independent testing of leases at a6f3282a.

**Symptom.** The disks of a majority stalled for 3.6 s. No deadline moved, and a lease of 3 s expired during the outage.

**Cause.** An outage was the distance between the proposal times of two entries. A leader goes on proposing for about 2 s, and those entries divided the outage into short intervals.

**Fix.** The leader measures the time between two commits (`commit_stalls.go`). Above 2 s, its next entries start with `ActionExcludeStall`, which raises the excluded time to cover all of it. The command states the total, so it adds nothing that the log has already shown. It needs `FeatureLevelCorrectedApply`.

**Cost.** A TTL that was written during the stall ends late by the part of the stall before it. The stall is not excluded if the leader fails between its end and the next entry.

**Test.** `TestDiskStallOfMajorityMovesDeadlines` and `TestDiskStallOfMinorityMovesNoDeadline`.
