# Disks without a free block stop reads

Open.

## Symptom

Found by review of [full-disk-stops-collection-for-good.md](full-disk-stops-collection-for-good.md). If other files take every free block on a
majority of a cell, and no history has expired, its reads fail after some time.

## Cause

No flush succeeds, so nothing truncates the WAL, which deletes and the entries of idle cells fill. A node whose WAL is stalled
takes no part in consensus. The ballast serves only writes that free as much as they use.

## Test

`simulation.TestKnownBugDisksWithoutFreeBlockStopReads`. The end of a node on ZFS or on a btrfs snapshot has no test.
