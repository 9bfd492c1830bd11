# A stalled local read never moved to another replica

## Symptom

Found by independent testing of disk faults at 7bd288b. Snapshot reads and `history` timed out on a node whose history files
blocked, although two replicas were healthy.

## Cause

Only reads from peers had a timeout.

## Fix

A local read of a page or of changes has the same timeout of 4 s if another voter is live. While a read that has timed out is
still running, the gateway asks peers first.

## Cost and limits

A read that only waits 4 s in a queue is repeated on a peer. A read that names its replica has no such timeout. `status` has no
warning for the stall.

## Test

`TestStalledLocalReadMovesToPeer`.
