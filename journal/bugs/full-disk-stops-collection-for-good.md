# A disk without a free block never collected history

## Symptom

Found by independent testing of disk faults at 7bd288b. After another file had filled the disks, a shorter window freed nothing,
and puts stayed refused.

## Cause

Dropping a file needs a new manifest, and freeing superseded versions needs a new base. No space was set aside for either. A base
that failed was also planned again before each job that would free space.

## Fix

`storage/volume` preallocates a ballast of 8 MiB plus the live size of the largest replica. After ENOSPC, maintenance plans only a
job that drops its inputs in the same manifest update, and runs it with the ballast released. Meanwhile all other writes of the
node are limited to the space that was free before. The ballast is then allocated again.

## Cost and limits

A node refuses puts earlier by the size of the ballast. A file system without `fallocate` has none. Another process can take the
space while it is released. The cut log does not use the ballast; it is collected once a cell has freed space. A WAL that is
completely full still stops its node until space is freed.

## Test

`history.TestExpiredVersionsAreFreedWithoutFreeBlock`, `history.TestFullDiskKeepsRetainedPositions`,
`volume.TestBallastServesOneDirectoryAndIsRestored`.
