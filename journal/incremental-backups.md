# Incremental backups

## Problem

A daily backup should store only what has changed, although the default history covers one hour.

## Options

| Option | Result |
| --- | --- |
| Read the change feed since the previous backup | Rejected on paper. It needs the whole history in between, stores every overwrite, and fails at a lost interval. |
| Pin the previous snapshot, and compare both on the nodes | Rejected on paper. The pin costs up to a copy of the data on each replica, and needs the root. |
| Select the rows above the previous revision | Rejected on paper. It misses deletes. |
| Scan the snapshot, and merge it with the previous chain in the client | Chosen. The cluster keeps no state, and the digest of all rows comes for free. |

The manifest holds that digest, so `restore` proves before its first write that the chain gives exactly the rows of the snapshot.
[Recovery](earlier-figures.md#mirrors-and-recovery) has the measurements.

## Limits

- It saves storage, not reads or network traffic between the cluster and the client.
