# Deletes at the disk reserve freed no space

## Symptom

Found by independent testing of disk faults at 7bd288b. All rows were deleted at the reserve, and puts never resumed.

## Cause

Deleted rows were freed only after their tombstones were flushed and a base was written. Both could exceed the reserve.

## Fix

The [ballast](full-disk-stops-collection-for-good.md) holds the space for a base of the largest replica. If a delta fails with
ENOSPC, and no floor or pin is below its last version, the next flush merges the files and the unflushed versions into one base,
which replaces all files. A base has no tombstones. One that is larger than those files is discarded, so flushes cannot use up the
ballast.

## Cost and limits

That flush needs all unflushed versions of the cell to have left the window, so a cell that is still being written to waits for
space from other cells.

## Test

`history.TestDeletedRowsAreFreedWithoutSpaceForTombstones`.
