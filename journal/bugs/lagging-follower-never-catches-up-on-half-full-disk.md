# A lagging follower does not catch up while its cell exceeds its free space

Partly open.

## Symptom

Found by independent testing of disk faults at 7437957. A follower restarted behind the retained log, with less free space than the
history of its cell. It copied until ENOSPC, discarded the copy and started again, and refused puts in each cycle.

## Cause

A copy goes beside the old checkpoint, and nothing compared its size with the free space.

## Fix

Before each batch, a copy compares its remaining bytes with the free space. If they do not fit it ends, with a warning that names both,
and is tried again after 2 s. The disk no longer fills. The sizing rule includes the history of the largest cell.

## What remains

The follower waits until there is space, or until enough history has left the window.

| Option | Result |
| --- | --- |
| Delete the old checkpoint first | Rejected. If the other disks were lost during the copy, `recover` would have nothing to continue from. |
| Copy only the files that the follower lacks | [Built later](../missed-history.md). Each replica flushes at its own revisions, so no two share a file. Deltas must be disjoint, so the one at the boundary needs a rewrite, and coverage after splits and pins must be compared. |

## Test

`simulation.TestCopyBeyondFreeSpaceWaitsWithoutFillingDisk`. `TestKnownBugLaggingFollowerNeedsSpaceForSecondCopy` shows what remains.
