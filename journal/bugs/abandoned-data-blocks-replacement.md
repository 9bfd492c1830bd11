# Abandoned data blocked its own replacement

## Symptom

Found by independent testing of disk faults at 7bd288b. A node with a corrupt WAL and a disk that was 73% full never regained most
of its replicas.

## Cause

The old data was removed only after all replicas were replaced, and the copies needed its space.

## Fix

The abandoned checkpoint of a cell is removed once that cell no longer lists the former node. It stays while it may hold the rows
of an unreplaced child of a split.

## Cost and limits

The disk still needs room for a new WAL and one copy, because nothing is deleted before its replacement exists.

## Test

`node.TestAbandonedCheckpointIsRemovedOnceItsCellIsReplaced`.
