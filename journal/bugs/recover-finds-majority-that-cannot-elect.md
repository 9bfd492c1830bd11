# `recover` finds a majority that cannot elect a leader

**Found by** `TestDisastersAmongChanges`, seeds 147 and 185 of 100 to 249, at c9b4b73c.

**Symptom.** A group stayed unavailable for good, and `recover` left it out, because a majority of its voters answered.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Seed 147 | A node on a copied directory had missed a split. Its empty replica of the child waited for the lost voter, but only a replica with data was reported as waiting. | `ReplicaStatus.NeedsAllVoters` | `TestChildIsRecoveredIfItsSecondVoterIsEmptyOnCopy` |
| Seed 185 | The root voter with the more recent log had restarted as the last node of its region. Without a cluster time it did not campaign, and it refused its vote to the other. | The candidate fetches that log, as among five voters. No recovery is needed. | `TestRootElectsLeaderIfMoreRecentVoterHasNoClusterTime` |
| Derived from seed 185 | Both voters were the last nodes of their regions. A new node could give them a time, but joins through the root. | The plan counts that root as lost. | `TestRootIsRecoveredIfNoVoterOfItsMajorityCanGetClusterTime` |

**A seed that shows a stated limit.** In seed 242 of `TestRandomDisasters` at that commit, the lost majority of the root returns during a power loss of all survivors, and leads its earlier epoch for 0.7 s.
A pin is missing afterwards. A replay with a trace of the root's log confirmed the cause: the power returned at 65.83 s, and at 66.07 s three returned voters committed `pin-37` at index 352 of epoch 0,
which a recovery had already replaced, and acknowledged it. The seed breaks the rule that lost nodes start only while they can reach a survivor. The checker has no exception for [that limit](../limits-of-the-promises.md#a-cut-off-majority-that-keeps-writing).
