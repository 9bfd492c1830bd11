# A block that reads as EIO is never repaired

Open.

## Symptom

Found by independent testing of disk faults at 7bd288b. One bad block stops the collection of a replica, and one in the WAL, the
identity or a cache file ends every start, until an operator replaces the data directory.

## Cause

Only `codec.ErrCorrupt` starts a repair, and no read error wraps it.

## Failed attempt

A read error that repeated while a probe file worked counted as corruption. That
[made intact nodes abandon their data](transient-read-errors-destroy-majority.md), and was removed. A safe repair keeps the old
identity and the running replica until a majority has accepted the replacement.

## Test

`node.TestKnownBugUnreadableBlockFailsEveryStart` shows the failed starts. The stopped collection has no test.
