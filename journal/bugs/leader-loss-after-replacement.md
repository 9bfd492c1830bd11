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

**Second fix.** That changed only the report: a cell whose leader had applied the last step still could not lose that leader. The first option above is unsafe only while a voter
can be elected without having applied the joint entry. So the leader now commits a barrier entry during joint consensus, which is synced with that commit index, and marks the last step
in a field that apply ignores. A new voter without a leader that has a marked step in its log leaves joint consensus in the library, and campaigns among the new voters. A restarted new
voter is admitted by a majority of the new voters, unless its disk is a copy. `multiraft/joint_exit.go` has the argument. `status` still lists the former voters for one more entry, because
earlier releases and copied disks need them.

**Cost.** Joint consensus lasts one commit and one tick longer.

**What remains.** If the leader is lost before a survivor has the last step, the replacement has not happened, and two of the three voters are down. Every protocol has such a first moment.
It now precedes the moment at which any node applies or reports that step.

**Tests.** `TestCellSurvivesLeaderLossAfterReplacement`, with and without a restart of the survivors, and the script `membership/joint_exit`.
The test fails in both cases without `exitEarly`, and after the restart without the admission by the new voters.
