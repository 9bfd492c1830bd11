# A replacement was reported before the cell could lose its leader

**Symptom.** `TestDamagedReplicaWaitsForIntactOne/corrupt_values` failed once: a write was refused for 90 s, with two of three nodes running.
No write was lost, and no answer was wrong.

**Cause.** Node 4 replaced node 2. The leader, node 1, applied the end of joint consensus; the test saw three replicas in `status`, and killed it 8 ms later.
The Raft library uses a membership only once it is applied. Both survivors had the entry, but not its commit index, so they still needed a majority of the
outgoing voters {1, 2, 3}. The window was wider than that: `status` counted the new voter from the start of joint consensus, and a commit index is not synced
by itself, so a restart of the survivors reopened it.

**Options.**

| Option | Result |
| --- | --- |
| Let a voter campaign under a membership that is in its log but not applied | Unsafe with this library: a replica that has not applied the joint entry could be elected by the old voters at the same time |
| Remove the dead voter first, without joint consensus | The same window, in a group of two |
| Report the generation that each follower has applied | Does not survive a restart of the followers |
| A fourth step in the membership | Exact, but changes every user of a membership |
| Commit one more entry, and count the old voters until then | Chosen |

**Fix.** An entry that is appended after the leader has applied the change carries its commit index, which followers sync with the entry. Once that entry is
committed, every electable voter knows of the change. The leader proposes an empty one at once. Until it is applied, `status` lists the former voters, so the
cell is `degraded`, and the safe-to-stop check fails. Losing the leader earlier is a second failure of a group of three, and lasts until it returns.

**Tests.** `TestReportedReplacementSurvivesLossOfLeader` cuts the power of all voters as soon as `status` lists the new one; it failed for every seed before
the fix. `TestReplacementIsNotReportedWhileItNeedsTheLeader` holds the window open. The test that found the bug is unchanged.

**Why the window stays.** In `TestKnownBugLeaderLossAfterReplacementLeavesCellUnavailable`, two of the three original voters are down: the replaced one and the leader. The survivors
may continue only if they can rule out that those two are cut off and still committing. That takes a message from the leader, and the leader can fail just before any such message arrives.
Using a membership once it is appended would end the window one round trip earlier, and not remove it. So the replacement counts as finished only when `status` says so.
