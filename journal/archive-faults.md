# An independent test of the archive on real processes

The tester had written none of the archive. It read the manual and then the code, and ran everything through the command, and etcd's HTTP gateway.
The stores were a directory and SeaweedFS on loopback. All processes shared five CPUs. The scripts were temporary, and the regression tests below replace them.

## The promises

1. `get`, `scan` and `changes` with `--archive` answer any archived cut, time or pin as the cluster did, across splits, merges, moves, cross-cell transactions and lost intervals.
2. No write waits for the store, and history is kept until it is archived. Each gap is in `archive status`.
3. The retention of the archive deletes nothing that a pin or a retained snapshot needs.
4. Damage, another cluster's archive, wrong credentials and an unusable store give a clear error, and never a partial answer with exit code 0.
5. A restore has what a backup has. `backup` and `restore` accept `s3://`.
6. The settings need a cluster administrator and a finalized upgrade. Credentials are in no log, status, audit record or backup.

## Method

Writers sent puts, puts with TTLs and leases, values of 70 and 300 KB, binary keys, deletes of keys and prefixes, cross-cell transfers and etcd puts. They recorded each acknowledged put of a text value.
An observer recorded the cluster's JSON output of scans (also reversed, limited, counted and without values), gets and feeds (also partitioned), at cuts in both views and at times.
The window was 10 s in most runs, so the archive soon had the only copy. At the end the data directories were erased, and each recorded command was repeated with `--archive`. Its output had to be identical,
and the archived feed from cut 0 had to have each recorded put once.

The main run has two regions with delays, and 1,000 further writes a second from `cutline bench`. A split, a merge or a move between the regions starts every 3 s. In 2 minutes it kills one coordinator, pauses the other,
kills the root leader, partitions the regions, kills all nodes, and twice makes the store unavailable for 25 s: it renames the directory, or pauses SeaweedFS.

## Results

| Run | Compared | Result |
| --- | --- | --- |
| The main run, twice on each store before the last fix | 1,169 reads, 3,251 puts | No wrong answer. One run had an unreported gap of 64 ms (finding 1), which failed 2 reads and the whole feed. |
| The same after all fixes, once on each store | 567 reads, 1,489 puts | All identical |
| The same after all fixes, with such a change every second; three runs on a directory | 684 reads, 1,661 puts | All identical. Two runs reported a gap in one region, whose history the two archives together had. |
| A bucket that is read-only, refuses the credentials, is down, is full, drops 70% of the responses to puts, or takes 2 s a request; then a new URL during an outage | 522 reads, 1,358 puts | All identical from the two archives. The slowest write command took 0.12 s. A proxy emulated the last three faults. |
| A retention of 8 s, with pins of cuts and of past and future times, moves, an outage, a kill and a pause; two runs | 123 pins | All identical |
| Each object missing, empty, halved, with a flipped bit, or replaced by another; two archives | 1,775 reads | Each was identical, or failed after a correct prefix. |
| The loss of two of three regions with the root, and its recovery; two runs | 103 reads | All identical, but see findings 2 and 6. |
| An upgrade from 0.5 under load, and then an archive | 144 reads, 188 puts | All identical. `archive set` exits 4 before `upgrade finalize`, and 5 on nodes of 0.5. |
| `--shrink-retention` during an outage | 179 reads | 92 were identical and 87 exited 7. The status had the gap of the cuts. |
| An archive that was disabled for two windows | 67 reads | All identical. The status had the gap of the cuts, which two other regions had archived. |
| `restore --archive` and `restore s3://` under TLS | 22 rows, the settings, a native and an etcd lease | Equal to the source, except that the target keeps its own default window. The restored cluster exits 4 for the old archive, and can start a new one. |
| `recover --allow-empty`, then `restore --archive --prefix` | One key | Restored |
| The walkthrough, except for its `sqlite3` line | | As described, except that `changes --from-cut 0` ended at the gap that the same run had caused |

A principal without `admin` on all keys could not set, list or disable an archive. No log, status, audit record or local backup had a credential.
The first two main runs counted four duplicates in the feed. The checker then ignored `key_base64`; a comparison of whole lines in one of those archives found none, and nor did any later run.

## Findings

Each has a test that failed before its fix.

| | Finding | Fix | Test |
| --- | --- | --- | --- |
| 1 | **Lost history, without a reported gap.** Two cells merged and moved after the last upload of their region. The new region started all keys at the highest floor of the cell, and the root then released the rest. A new archive likewise skipped the history of a rule with a longer window. | Keys without a chain start at their own floors. A run of only that sequence failed before the fix, and passes after it. | `TestFirstUploadStartsAtFloorOfEachKey` |
| 2 | **Half of a transaction, with exit code 0.** A cut-off region archived its part of a transfer, and the recovery aborted the other part. A scan at a time in the lost interval had 563 rows with a sum of 1. A backup had them too. | See below. | `TestLostCrossCellWritesAreNotCombinedWithRecoveredOnes` |
| 3 | **Deleted history.** `archive set` with the URL of an archive without a retention inherited the retention of the previous URL. | A change of the URL resets the retention. | `TestArchiveRetentionIsNotAppliedToAnotherURL` |
| 4 | **A manifest outside the archive.** The directory vanished during a round, and the node created it again for its manifest. That round would release its history. | Each write to a directory is followed by a read of the identity. | `TestWriteToUnmountedDirectoryReleasesNoHistory` |
| 5 | **Lost history, without a reported gap.** A cell moved to a region without an archive during an outage. Neither the cluster nor the archive then had a cut below `archived_cut`. | The old region [completes the archive](archive-departures.md). The first fix only reported the gap. | `TestOldRegionArchivesCellThatMovedToRegionWithoutArchive` |
| 6 | After a recovery, the default snapshot of all archives stayed the last cut of the lost region: it had lost writes, and lacked all later ones. | Regions without cells do not limit the default. | `TestDefaultSnapshotIgnoresRegionWithoutCells` |
| 7 | From the code: a pin was resolved in the latest manifest, which can be that of a cut-off region with outdated pins. | The manifest with the newest cut resolves it. | `TestPinIsResolvedByRegionWithNewestCut` |
| 8 | `changes --from-cut` above the archived cuts exited 2. | It exits 5. | `TestFeedFromUnarchivedCutIsUnavailable` |

### Lost intervals

The first idea for finding 2 was to refuse every position in a lost interval, as the cluster does. But the interval of a cell that is recovered empty, or from a fenced checkpoint, includes all history,
so that rule would refuse the restore for which the archive exists. The archive may also be the only copy of acknowledged writes.

A snapshot can have half of a transaction only if another cross-cell range was uploaded after the recovery had decided it. The reader therefore refuses lost cross-cell keys if such a range comes from a round that started
later than a minute before the end of the interval. The minute covers a round that overlaps the recovery; a round that takes longer is not detected. The check costs a read of cross-cell keys the latest manifest of each region, and one object of settings.
A feed does not have this check. It reads only cuts, so it needs a cut that was published between the recovery and the first report of the recovered cell.

### An independent review of the fixes

The review read the code of all eight fixes, and found one fault. The check of lost intervals exempted every other range that also had the position in a lost interval.
If a later recovery emptied the surviving cell, its interval included all history, and the half of the transaction was readable again. Only the intervals that end at most a minute later are now exempt.
`TestLostCrossCellWritesAreNotCombinedWithRecoveredOnes` has that case, which failed before. Two recoveries within a minute still count as one, and the check knows only the intervals of the newest settings in the given archives.

### Not fixed

- No node reads the archive back, so the status does not show damage. The page of known issues has that.

## Not tested

A real full disk, NFS, Amazon's S3, TLS to the store, archives of more than a few minutes or a few hundred megabytes, and a recovery of a cell within its own region on real processes.
