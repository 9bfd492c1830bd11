# A full btrfs volume ended the node

## Symptom

Found by independent testing of disk faults at 7bd288b. All nodes exited with ENOSPC from the WAL, also after a restart.

## Cause

The WAL overwrites preallocated blocks. With copy-on-write, each overwrite allocates.

## Fix

The WAL sets `FS_NOCOW_FL` on its directory before it creates a file there.

## Cost and limits

btrfs then keeps no checksums of the WAL, which has its own. The flag cannot be set on a file with data, so an existing WAL stays
affected until its node is replaced. ZFS, snapshots and reflink copies still allocate on overwrites.

## Test

`wal.TestCopyOnWriteIsDisabledBeforeFirstFile`. `simulation.TestKnownBugFullCopyOnWriteDiskEndsNode` fails every write with ENOSPC: the node ends, and
resumes with its data once writes succeed.
