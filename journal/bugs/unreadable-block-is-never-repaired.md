# A block that reads as EIO is never repaired

Fixed for the history of cells. Open for the WAL, the identity, cache files and the cut log.

## Symptom

Found by independent testing of disk faults at 7bd288b. One bad block stopped the collection of a replica. One in the WAL, the
identity or a cache file ends every start, until an operator replaces the data directory.

## Cause

Only `codec.ErrCorrupt` started a repair, and no read error wraps it.

## Failed attempt

A read error that repeated while a probe file worked counted as corruption. That
[made intact nodes abandon their data](transient-read-errors-destroy-majority.md), and was removed.

## Fix

After five consecutive runs of maintenance that fail with EIO, a replica copies the checkpoint of a peer while it keeps serving. Its own
files go only once the copy is complete, verified and named by a durable base record. A run without EIO ends the repair. Verification
repeats a file that failed with EIO, so old files are repaired too.

## Cost and what remains

The replica restarts from the copy, so a leader loses its leadership. The repair needs space for the copy, and a peer whose files are all readable.
A node with an unreadable WAL or identity cannot run, so the same rule needs a second identity that is provisional until a majority has accepted it.

## Test

`simulation.TestUnreadableHistoryIsRepaired` and `TestUnreadableHistoryOfAllReplicasIsKept`. `node.TestKnownBugUnreadableBlockFailsEveryStart` shows the failed starts.
