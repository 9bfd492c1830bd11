# A cell that is frozen for a merge waits for the majority of its neighbour

**Partly fixed.** Found by independent testing of open leads at a6f3282a.

**Symptom.** Two voters of the left cell were killed during a merge. The right cell kept its majority, but refused puts and gets until the left one had a majority again.

**Cause.** The right cell resumed only after an abort in the log of the left one. That held for the whole freeze, including the export, the stage and the checkpoints of all replicas.

**Fix.** Only the coordinator requests the commit. Until it has, it resumes the right cell by itself after the timeout of the attempt.

That needs a single coordinator. The response to step 1 can carry a later directory, in which a former leader could adopt the merge of its successor. An attempt therefore
continues only on the replica whose own entry has frozen the cell. Earlier releases lack that rule, so the fix needs the feature level of 0.5.

**Cost.** A merge is aborted and repeated if the leader of the right cell changes during the freeze step.

**Tests.** `TestFrozenCellResumesWithoutMajorityOfLeftCell`, and the deliberate fault `resume_after_requested_commit`. The invariant of the simulation requires an abort in the left cell before a resumption only below the level of 0.5 (`TestFrozenCellAwaitsAbortBeforeUpgradeIsComplete`). It
requires that the merge has not committed then, and that each commit finds the right cell frozen by the same merge.

## Open: the commit

Once the request is sent, the right cell cannot tell an unreachable neighbour that has never received it from one that accepts writes of its keys. This is the [argument for a move](partition-interrupts-move-between-regions.md):
no message both takes the keys from one majority and gives them to another. The window is now that of one commit of the left cell and its response.

| Option | Why not |
| --- | --- |
| A timeout | The keys get two owners. |
| A decision by the root | Both cells then wait for the root. |
| Moving the right cell to the nodes of the left one first | That move has the same window, in its joint consensus. |

A successor of the coordinator also waits for the left cell, because it cannot know whether the request was sent. An entry in the log of the right cell before the request would tell it, for one more commit in each freeze.
That case takes a second fault within one merge, and was not attempted.

`TestKnownBugFrozenCellWaitsForLeftCellOnceCommitIsRequested` shows the first case.
