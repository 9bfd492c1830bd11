# With disk writes of 1 s, a transaction across cells never committed

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** It failed after 25 s, while each of its writes succeeded alone in 1 to 2 s.

**Cause.** Each step had a timeout of 1 s, and after 1 s a leader aborted the intent of a live coordinator.

**Fix.** A leader measures the age of an intent from its last applied revision, so the time of the commit does not count. The only Prepare of an attempt gets 3 s. After an attempt that was too slow, the steps get 3 s, and the Prepare asks its leader to leave the intent alone for as long. The steps with which leaders clean up get 3 s too.

**Still open.** A part whose commit always takes over 3 s cannot vote. A longer timeout would keep the other parts locked for as long whenever one is unreachable. With writes of 1 s on real nodes, the transaction took 13 s in 12 of 16 runs. The other four still timed out. In three of them a sync reached the stall timeout of 2 s, and in the fourth a cell changed its leader.

**Failed attempts.** Longer timeouts after a slow attempt were not enough alone. The Go client gives its first calls 2 s, and sends each to another node.

**Cost.** With three or more groups, the first attempt can still fail on such disks. If a coordinator fails during a slow attempt, its keys stay locked for 3 s instead of 1 s.

**Test.** `TestLeaderLeavesIntentToSlowCoordinator`, `TestTwoPhaseCommitsOnSlowDisks`, and `TestKnownBugPrepareOfSlowPartTimesOut` for the open part. The home [accepts](offset-below-5s-stops-transactions-across-regions.md) a vote for 7.5 s.
