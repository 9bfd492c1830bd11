# Reads and restores from the archive

`get`, `scan`, `changes` and `restore` must answer from an archive exactly as its cluster did, with no cluster running. The targets: a scan at half the rate of the
cluster's, a restore at the rate of a backup's, and at most twice the objects for a get with ten times the history.

## How the commands get a second source

| Option | Outcome |
| --- | --- |
| Serve the gRPC API from the archive, inside the command, and point the client at it | Not built. Every client method would work unchanged, but the client needs the operation stream, pings and routes of a node, and its watchdogs would end a slow read of a bucket and then repeat it. |
| Implement the commands again on the archive's types | Not built: two printers and two backups that must stay equal. |
| An interface of eight snapshot reads, `client.SnapshotSource`, which `Client` and `Archive` implement | Chosen. The printers, `bulk.Backup` and the checks of `tests/promisecheck` take either. `backup --archive` came free. |

The conversions of leases, namespaces and changes moved to `internal/apimodel`, so nodes and the reader share them. `client.Archive` holds its reader as an interface,
and `bulk.OpenArchive` supplies it, so the client package links neither the table format nor the AWS SDK.

## Restore: a temporary backup

A restore verifies all input before its first write, samples the keys to split cells in advance, and then reads the rows once, or twice with leases. From the archive that would be two or three
merges of every chain, with the downloads repeated. `RestoreArchive` instead writes a backup to `$TMPDIR` and restores that. The backup is deterministic, and a cluster identifies an interrupted restore
by the checksum of its manifest, so `--resume` needed no code. The cost is local space for all rows; `backup s3://... --archive` avoids it.

## Feeds: tables by key, output by cut

A cursor for each chain would hold one sorted table of each cell, 8 MiB or more times the number of cells. The feed instead reads passes of cuts into 128 MiB, drops the later half on overflow, and reads it again in the next pass.
Memory is bounded for any range, also for a single huge cut. The price is that a pass decodes whole tables: if one round of the range holds much more than 128 MiB, each table is decoded many times. Prefixes divide such a feed.

The first version started with as many cuts as its position budget allowed, up to 110,000, and so decoded the whole interval to keep its first 64 to 128 MiB. A first pass of 256 cuts, together with
revisions stored beside the sorted pointers, took 1.44 million changes from 5.7, 4.8 and 5.1 s to 3.9, 4.1 and 4.7 s. The two changes were not timed apart.

## Completeness

A manifest names every table of a chain, so the reader needs no listing of tables. A scan without a limit reads the last byte of each table before its first row, which finds missing and truncated objects with one request each.
Verifying every block first would read everything twice, so a corrupt block fails a scan midway, with an exit code other than 0. `TestDamageNeverGivesWrongAnswer` deletes, truncates and changes each object in turn.

A missing object must not exit 3, which means that a key is absent. `ClassifyError` gives it code 1, or 7 if the archive's retention explains it.

After a forced recovery, a cut-off region can go on archiving the old lineage of a cell. A chain is ignored if the manifests that the read has seen show a recovery of its keys after its start and before the position.
Positions inside a lost interval that the old cell had already uploaded stay readable: they are what the cluster answered then, and may be the only copy of acknowledged writes.

`FindLatestManifest` first listed everything in a window that grew by a factor of four. For an archive that stopped a year ago, that lists a million names. It now bisects.

The independent check with `-archive` ran twice on 3 CPUs, with 9 nodes and a light load (`-nodes 3 -workers 1 -fast-rate 100 -procs 1`). Neither run had a violation: one with 7 faults of
processes, disks and links, and one with `-recover` and 3 recoveries. The first ended as `ERROR`, because the checker did not detect its own mutation "gap in a partition". That mutation
removes a change of one key, which cannot be detected there if it is the key's only change; that is the likely cause, and was not confirmed.

## The object store

The AWS SDK was chosen for its credential providers. Together with the rest of this release, the binary grew from 58 to 73 MB, and `cutline version` took 22 ms instead of 17 in one run of each.

- The SDK's read timeout starts when the request does, so it would end a long upload. One deadline for both directions, moved by every read and write, replaces it.
- The SDK does not repeat a download whose body breaks off. The store does, three times.
- A repeated conditional put finds its own first attempt. Comparing contents would let two concurrent backups both own a file, which the loser then deletes. A random ID in the metadata decides instead.
- The error of a `credential_process` quotes its output, and servers quote access keys in messages. Errors therefore keep only the status and the code.
- SeaweedFS 4.18, given a start key, omits objects unless the prefix ends with a slash, and returns objects outside the prefix if the start key is past it. The contract test found both, and the store avoids both requests.
- A new SeaweedFS accepts one write, and delays the second until 15 s after its start. Wrong guesses were its election timeout and the number of volumes that it creates. The test server now waits for three writes.

## Figures

Three nodes and the command shared 3 CPUs of an AMD EPYC machine whose other cores were saturated; SeaweedFS ran on the same 3. `control-plane` with 1 million keys in 6 cells ran for 60 s at 60,000 requests/s,
with `--interval 10s`. The outputs of the three sources had equal MD5 sums. Runs alternated.

| Seconds | Cluster or backup | Directory | SeaweedFS |
| --- | --- | --- | --- |
| `scan '' --output json`, 422 MB | 0.88, 0.80, 0.79 | 0.64, 0.67, 0.66 | 1.01, 0.95, 0.99 |
| `scan '' --count` | 0.18, 0.18, 0.16 | 0.49, 0.48, 0.41 | 0.89, 0.74, 1.04 |
| `changes ''`, before the faster passes | 3.0, 4.0, 2.6 | 7.2, 6.8, 5.3 | 9.7, 7.1, 6.9 |
| `get`, with the start of the process | 0.034, 0.023, 0.028 | 0.039, 0.028, 0.028 | 0.064, 0.076, 0.078 |
| `restore` of a backup in that store | | 6.1, 5.2, 5.1 | 5.1, 7.6, 7.3 |
| `restore --archive` | | 5.9, 5.3, 5.2 | 5.3, 6.9, 7.7 |

The backup that a restore writes first should add about 0.8 s, which the noise hides. Peak memory was 241 MiB for the scan, 151 MiB with `--reverse`, and 287 MiB for the feed.

For the objects of a get, `strace` counted the distinct files other than the cuts that 40 gets of random keys at random cuts opened. With 164 objects in the archive the mean was 8.7 (at most 16), and with 1,787 it was 11.7 (at most 31).
The count follows the length of a chain, not that of the archive. In the reader's model, 100 gets take 1,235 requests after 12 rounds and 1,192 after 120.

No bucket with real latency was measured. A get makes its requests in sequence, and a scan fetches at most 2 MiB ahead in each table of 4 chains.
