# A node with a full WAL never deleted its removed replicas

## Symptom

Found by independent testing of disk faults at 7437957. A follower filled its disk, and its replicas were replaced. It kept their
files and stayed down, also after a restart.

## Cause

The files were removed only once the tombstone was durable. The WAL waited for a new segment, which needed the space of those files.

## Fix

The files are removed when the tombstone is queued. The conditions are unchanged: the removal is committed, the children of the
replica's splits are saved, and a fenced replica has been moved aside. After a crash in between, the replica has its log and its vote but
no checkpoint, like one with a corrupt file, and learns of its removal again. Followers also
[no longer fill their WAL](follower-outside-quorum-fills-its-disk.md).

## Test

`simulation.TestRemovedReplicaFreesItsFilesWithoutWAL`.
