# The only voter of a recovered cell starts at a wrong wall time

**Found by** seed 2127 of `TestRandomDisasters`, on commit 127e60a0. Later commits change the schedule of that seed. The new test fails on release 0.5 too.

**Symptom.** One wrong wall clock moved the revisions of a cell one hour ahead.

| Time | Event |
| --- | --- |
| 92.0 s | A recovery makes node r00-n1 the only voter of cell 6. |
| 94.9 s | The node is partitioned from all others, before its learners become voters. |
| 95.3 s | Its wall clock steps one hour ahead, and the node is killed. It starts again at 96.7 s. |
| 98.7 s | After `agreementTimeout`, it takes its wall time, becomes the leader, and commits a revision. |

**Cause.** A node needs a regional peer to start its clock. The only voter of a group was exempt, because it may be the last node of its region. Other regions corrected its time only if they answered within 2 s.

| Option | Result |
| --- | --- |
| Start at the recorded time | After a real downtime, a snapshot of a time would hold later writes. |
| Wait for a regional peer | The last node of a region would never serve its recovered cells. |
| Wait for a regional peer or another region | Kept. A region with a time corrects the node, or one remote wall clock agrees with it. A wall time within 1 s of the recorded time needs neither. |

**Cost.** The only voter of a cell that restarts in isolation serves nothing until it reaches another node. It accepted no puts before either.

**Open.** The only voter of the root may be the last node of the cluster, so it still takes a wall time of up to 7 days after its recorded time, if no other node answers.

**Tests.** `TestIsolatedSoleVoterDoesNotStartAtWrongWallTime`, and `TestKnownBugSoleVoterOfRootStartsAtWrongWallTime` for the open case.
