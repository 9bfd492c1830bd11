# A quick restart of the leader and a follower sometimes moved no deadline

**Found by** independent testing of locks at 1b06090f, in 4 of 15 restarts. Release 0.4 has it too.

**Cause.** A new leader measures a [stall](restart-of-followers-moves-no-deadline.md) from the time of the first entry that it applies, because its predecessor may have committed that. If the surviving node was elected and had applied all earlier entries, that entry was its own, so the stall had no length.

**Fix.** If that entry is its own and the majority has restarted since the loss of its predecessor, the leader measures from its previous apply.

**Failed attempt.** Counting every restart since that apply also moved deadlines when a follower had returned before the leader failed. `TestFailoversWithinRegionMoveNoDeadline` showed that.

**Still open.** On real nodes, one of 36 restarts after this fix left a deadline unmoved. The cause is unknown. The test passes with 700 seeds, so no deterministic test shows that case.

**Cost.** None measured.

**Test.** `TestRestartOfLeaderAndFollowerMovesDeadlines`, of whose seeds two failed.
