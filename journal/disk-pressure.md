# Disk pressure

## Problem

A node with less than twice its disk reserve free shortened the default window of the whole cluster. In
`TestDiskPressureKeepsRetentionByDefault`, one node of the second region took the window of both regions from 1 hour to 305 s within
two minutes. Collected history does not return, and an unrelated file on one disk is enough to cause this.

## Options

| Option | Result |
| --- | --- |
| Shrink the window of the cluster | Writes go on longest, but the retention is no promise. It remains as `--shrink-retention`. |
| Shrink only the windows of the cells on the low disk | Not built. It breaks the same promise for fewer keys, and a scan of all keys still fails. |
| Keep the window, move replicas, alert, and refuse writes at the reserve | Chosen. A client can retry a refused write. |

The opt-in is a flag of the node, which gates only its proposal. Apply is unchanged, so root logs that hold earlier steps replay as before.

## Moving the root

The balancer already moved cells off a low disk. A root replica stayed, although its cut log grows whether or not writes are refused.
The root leader now asks the root's replicas for their free space every 10 s, and moves one within its region. Without this change,
the low node of `TestReplicasLeaveLowDisk` still had a replica after a minute. The target must be a node on which the regular
placement of the root would leave the replica; otherwise the two would undo each other's moves.

## Rejoining on a nearly full disk

A node with a corrupt WAL rejoined on a disk of 1,000 MiB that was three quarters full, and in 4 of 21 runs its nine cells stayed degraded.
The first guess was that two concurrent copies both pass `CheckSpace` and neither fits. Samples of the directory sizes refuted it: a copy that
does not fit is removed, and the other one finishes. On the stuck disks the copies were complete, and had left 0 to 18 MiB free. That is below a
quarter of the reserve, so the new learners paused, were never promoted, and the abandoned checkpoints of their cells were never removed.

| Option | Result |
| --- | --- |
| Reserve space for concurrent copies | Not built. A single copy can also end below the limit of the pause. |
| Remove the abandoned checkpoint when its copy is installed | Not built. That copy may lack acknowledged writes that the abandoned data has. |
| Do not pause a follower while its group lists the predecessor of its node | Chosen. The exemption ends with the promotion, or when the WAL has no spare segment. |

Removal also followed a successful save of the directory, which fails without a free block. It now follows that failure too.

With a filler file that left 140 to 168 MiB free, three of four runs still stopped before the last copies, which did not fit: each copy of about 53 MiB
exceeds its abandoned checkpoint by the writes that only the old WAL holds, and that WAL stays until the last replica is replaced.

## The ballast

Collection needs no free space, because each node preallocates a *ballast* for it: 8 MiB plus the live size of its largest replica.
The ballast and the WAL need `fallocate` and overwrites in place, as on ext4, xfs and btrfs. On ZFS, or after a snapshot or a reflink copy of
the data directory, a disk without a free block can end the node.
