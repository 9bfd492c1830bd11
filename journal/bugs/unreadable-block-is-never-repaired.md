# A block that read as EIO was never repaired

## Symptom

Found by independent testing of disk faults at 7bd288b. One bad block stopped the collection of a replica, and one in the WAL
ended every start.

## Cause

Only `codec.ErrCorrupt` starts a repair, and no read error wrapped it.

## Fix

All reads of the data directory pass through `storage/volume`. It repeats a read that fails with EIO, EBADMSG or EUCLEAN three
times, and after each failed retry writes, syncs and reads a probe file. If all probes succeed, the error wraps
`codec.ErrCorrupt`, and the existing repairs apply. An outage of the whole volume stays an I/O error, because it may affect all
replicas at once.

## Cost and limits

Such a read takes 200 ms longer to fail. On a disk without a free block the probe fails, so the repair waits for space. Errors of
`open` and `stat` are not classified.

## Test

`volume.TestOnlyPersistentReadErrorOfOneFileIsCorruption`.
