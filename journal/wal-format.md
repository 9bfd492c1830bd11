# WAL format: torn tails, corruption and full disks

## Problem

After a power loss any subset of the unsynced sectors may exist, and every replica must restart unattended. Damage to synced
data must never pass as a torn tail, because the replica would silently lose acknowledged entries. Segments are recycled, so
the bytes after the tail are old, valid-looking log content.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Checksums | One per batch | Rejected on paper. A flipped bit in the final batch looks like a missing sector, and finding a later batch means searching payloads that clients control. |
| | One per 512-byte sector, with its position, its epoch and its index in the batch | Chosen. A crash leaves only zero or intact sectors, so a bad checksum is always corruption. It costs 24 bytes (4.7%) and 45-48 ns per sector, and pads each batch to a sector. |
| Remains of a torn batch | Zero them in `Open` | Rejected on paper. If that fsync fails, the cache shows zeros while the disk keeps the remains. |
| | An epoch that each `Open` increments | Chosen. Without it, `TestTornBatchesAreNeverCombined` recovers a batch made of two torn ones. |
| Missing newest segment | A one-sector manifest, overwritten in place | Chosen over write-and-rename, which needs free space. A rotation costs a directory fsync and a manifest fsync. |
| Truncated segment | `fallocate`, and write the last sector | Chosen over zero-filling. Every segment has one size, `Create` takes 4 ms, and the first use of a file pays the slower fsync. |

## Measurements

32-vCPU EPYC VM, ext4, shared with other load (load average 7); three runs each, 32 MiB segments.

| Measurement | Runs |
| --- | --- |
| `BenchmarkAppend`, 256 B, marker after the callbacks | 220, 171, 178 µs |
| the same without a marker | 236, 233, 177 µs |
| 64 KiB, with and without | 223, 218, 241 µs and 248, 240, 273 µs |
| 1 MiB, with and without | 1.06, 1.17, 1.24 ms and 1.10, 0.79, 1.07 ms |
| Marker write alone, p50 (p99) | 4.5 (35), 3.8 (24), 4.4 (25) µs |
| Write and fsync of one sector alone, p50 | 150, 149, 164 µs |
| `Open` of an empty log, which scans one segment | 19, 22, 20 ms |

The marker is about 3% of an fsync and below the noise, so it is written before the callbacks: a process that is killed after
an acknowledgement on an idle log has left proof of the fsync. [wal-writer.md](wal-writer.md#direct-writes-in-format-1) describes how direct writes
later moved the marker.

## What failed

- Spares were first kept up to `TargetBytes`. Pressure starts one segment later, so each truncation would have deleted a file
  that the next cycle allocates again. The limit is now one segment higher.
- Nine safety mechanisms were removed one at a time to check the tests. The epoch's removal went unnoticed, because its test
  never tore two batches in a row. It does now.

## Limits

- A disk that writes part of a sector is reported as corrupt, and the replica is rebuilt.
- If a sector of the final batch reverts to zeros or to its old content, and the marker is lost too, the batch passes as torn.
- Appends are durable in order. Once other records have filled the spare on a full disk, base records wait behind them, so
  the node must refuse writes while `IsDiskFull` is true.
