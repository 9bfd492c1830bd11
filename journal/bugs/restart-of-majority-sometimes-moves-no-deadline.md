# A quick restart of the leader and a follower sometimes moved no deadline

**Found by** independent testing of locks at 1b06090f, in 4 of 15 restarts. Release 0.4 has it too.

**Cause.** A new leader measures a [stall](restart-of-followers-moves-no-deadline.md) from the time of the first entry that it applies, because its predecessor may have committed that. If the surviving node was elected and had applied all earlier entries, that entry was its own, so the stall had no length.

**Fix.** If that entry is its own and the majority has restarted since the loss of its predecessor, the leader measures from its previous apply.

**Failed attempt.** Counting every restart since that apply also moved deadlines when a follower had returned before the leader failed. `TestFailoversWithinRegionMoveNoDeadline` showed that.

**A second cause.** On real nodes, one of 36 restarts still left a deadline unmoved. Restarts with random downtimes, pauses and disk stalls showed that in 2 of 800 simulated runs.
The survivor had learned of the restart of the follower before the silence of its leader timed out, so the restart seemed to precede the loss. On a busy node that timeout is up to 1 s.
The loss now dates from the last message of that leader, and all 800 pass. The real run left no trace that could confirm this cause, and was not repeated.

**Cost.** If a follower and then the leader restart between two heartbeats of an idle cell, deadlines can move by that interval although a majority always ran.

**Tests.** `TestRestartOfLeaderAndFollowerMovesDeadlines` and `TestRestartBeforeDetectionOfLostLeaderMovesDeadlines`. Two seeds of each failed without its fix.
