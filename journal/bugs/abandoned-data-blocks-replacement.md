# Abandoned data blocked its own replacement

## Symptom

Found by independent testing of disk faults at 7bd288b. A node with a corrupt WAL and a disk that was 73% full never regained most
of its replicas.

## Cause

The old data was removed only after all replicas were replaced, and the copies needed its space.

## Fix

The abandoned checkpoint of a cell is removed once that cell no longer lists the former node. It stays while it may hold the rows
of an unreplaced child of a split.

That still stalled for good if one copy did not fit. After 10 s with a low disk, or with a copy that lacks space, the node now asks the root for
a confirmed cut. It deletes the checkpoint of each cell that does not lag in that cut, and the old WAL too if none of its cells lags. Such a cell
has committed an entry without the abandoned replica, so a majority has all its writes.

| Option | Why not |
| --- | --- |
| Delete everything at the start | After a second failure, the abandoned files may be the last copy. |
| Require only that the other voters answer | They may be unable to elect a leader. |

## Cost and limits

The disk still needs room for a new WAL. While one of its cells lags, the old WAL stays.

## Tests

`node.TestAbandonedCheckpointIsRemovedOnceItsCellIsReplaced`, `TestRejoinedNodeFreesAbandonedDataForCopyThatDoesNotFit` and
`TestRejoinedNodeKeepsAbandonedDataOfCellThatCommitsNothing`.
