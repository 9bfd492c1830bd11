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
