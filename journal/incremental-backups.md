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

## Omissions, the manifest, and the calls that backups use

In the following cases the backup has all rows and can be restored, but the command names what it lacks and exits 1 (`bulk.ErrIncompleteBackup`). Its JSON has `incomplete` and `omissions`.

| Cause | The backup lacks |
| --- | --- |
| No endpoint reaches a majority of the root within the timeout | Possibly recent changes of settings, and without any root replica the pin schedules |
| The cell of a lease is unavailable | The TTL and the owner of that lease |
| The snapshot has the rows of an etcd namespace that has been deleted since, or is `unnamed` | Its name, and the empty namespaces that are newer than the snapshot. [Adopt](../docs/etcd.md#native-access) the rows after a restore. |

`--allow-incomplete` accepts these omissions, and does not wait for the root. It is also needed for rows with a TTL if only voters without a majority answer for their cell; otherwise the backup exits 5.
Such a voter cannot tell an outage of its cell, which moves the deadlines, from its own isolation. With the flag it assumes an outage.

| File | Content |
| --- | --- |
| `*.rows` | About 8 MiB of rows in key order, as a [`RowBatch`](../api/cutline/v1/bulk.proto) |
| `manifest.json` | The cluster ID, a bound of its cut numbers, the snapshot, the settings, the leases, the digest of all rows, the previous backup of a chain, and the size, row count and SHA-256 of each file |
| `manifest.sha256` | The checksum of the manifest. It is written last, after everything else is synced, so an interrupted backup lacks it. |

| Go | gRPC |
| --- | --- |
| [`client/bulk`](../client/bulk): `Backup`, `VerifyBackup`, `Restore`, `Import`, and `WriteRows` and `WriteRowSets` for rows in memory | Built on the calls below; the files are on the client's side |
| `bulk.DivideRange`, `Client.ListCellRanges`, `Client.ResolveSnapshot` | `Bulk.ListBoundaries` |
| `bulk.DivideCut`, with which all workers of a job compute the same parts from a cut number | `Store.GetCut` with `ranges` |
| `Client.Scan`, which pins by itself | `Store.Scan`, with a temporary pin from `CreatePin` and `RenewPin` |
| `WithCurrentDeadlines`, with which a scan returns [moved deadlines](../docs/leases.md) | `current_deadlines` of `ScanRequest` |
| `WithEstimatedOutage`, with which a voter without a majority returns them too | `estimates_outage` of `ScanRequest` |
| `WithLeaseDefinitions`, with which it returns all leases | `includes_leases` of `ScanRequest` |
| `Client.OpenRowWriter`, which sends batches to their leaders | `leader_endpoint` of `Bulk.LocateCells` |
| `Client.GetKeyLease`, `Client.RestoreLease`, `Client.RenewRestoredLeases` | `Bulk.GetKeyLease`, `Bulk.RestoreLease`, `remaining_ms` of `RenewLeasesRequest` |
| `Client.GetRestore`, `Client.UpdateRestore`, `Client.NewRestoreClient` | `Bulk.GetRestore`, `Bulk.UpdateRestore`, the header `cutline-restore-attempt` |
| `Client.WriteRowBatch` | `Bulk.WriteRows`, or `OPERATION_TYPE_WRITE_ROWS` in a batch or a stream |
