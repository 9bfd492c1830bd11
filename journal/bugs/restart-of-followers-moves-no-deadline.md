# A quick restart of a majority moved no deadline if the leader outlasted it

**Found by** independent testing of leases at a6f3282a.

**Symptom.** Both followers were down for 1.3 s. No deadline moved, and a lease of 1 s expired.

**Cause.** Only a leader that had itself restarted excluded a gap of under 2 s.

**Fix.** The leader treats any gap between two commits as a [stall](disk-stall-counts-against-leases.md) if a voter has restarted in it, and the voters that have kept running are no majority. It needs `FeatureLevelCorrectedApply`.

**Failed attempts.** Detecting a lost leadership missed 3 of 4 seeds, because the leader keeps its role. Detecting a silent majority also moved deadlines for short pauses, which `TestSlowCommitsDelayNoExpiryOfOtherKeys` forbids.

**Cost.** None measured.

**Test.** `TestRestartOfFollowersMovesDeadlinesIfTheyAreMajority`.

## Open

Independent testing at 96d686ec interrupted a majority of real nodes 283 times. In two runs, one or two cells moved no deadline while the others did, and the surviving node led those cells before and after.
One run had killed both followers for 1 s, and the other had paused them. No script repeats it, and the cause is unknown.
