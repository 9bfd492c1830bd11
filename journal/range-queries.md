# Reverse pages, counts, diff, revert and a fast range deletion

## Problem

The last 20 rows of a prefix, a count or the difference between two snapshots each needed a transfer of every row: 17 s for the difference of 2M keys. `restore --overwrite`
was the only way back from a bad bulk change. It left added rows, and undid later writes silently. `delete --prefix` took one commit for each 256 keys.

All figures are from one shared 32-core machine with two regions 70 ms apart, rows of 83 bytes, and include the start of the command. [The manual](../docs/performance.md#daily-commands) has the final ones.

## A service instead of fields

A node of 0.3 ignores an unknown field of a read, so `reverse` in `ListRequest` would return the first rows instead of the last. An echo in the response would protect only
the clients that check it. New methods are unimplemented on such a node, which protects all. They refuse unknown fields, so that later options can be fields.

A reverse list is routed by the last valid key of its range, padded to 4,096 bytes. Retries, splits and bounded reads then needed no change.

## Reverse reads of history

Blocks are prefix-compressed, and versions are ordered newest first, so backward iterators would have needed a second merge heap and a second set of filters. A reverse read
instead merges windows forward, from the end of the range, and visits each backward. The block indexes give the start of a window. It costs one copy of each row:
10M rows took 3.8 s, against 3.0 s forward, in one run on busy CPUs.

## Diff

| Option | Cost | Decision |
| --- | --- | --- |
| Two scans in the client | 3 s for each scan of 10M rows, which all cross the network | The workaround |
| Replay the change feed | Memory for every changed key, because the feed is in revision order; impossible between pins | Not built |
| Join two reads on the replica | 0.4 to 0.6 s for 1M rows, on busy CPUs | Used if the history is gone, or is larger than both states |
| Merge the deltas, and look up their keys | 0.7 to 0.8 s for 100,000 changes in 10M rows | Used otherwise |

Deltas are sorted by key, so both produce pages in key order that resume at a key, and each page can choose anew. Changes to 1% of the keys, evenly spread, still decode every block.

A write that keeps the value is no difference. Otherwise a diff after a revert would list every reverted key.

A count from the other region first took 6.2 s, against 1.4 s locally: only the first page of each cell was read ahead. Cells now go on reading while their result is small: 0.9 s, against 0.6 s.

## Revert

It runs on a node, so that every language has it. It is a diff and one conditional write for each key, and needs no new log entry.

- **Which writes are "later"?** Without a principal or a second snapshot, nothing distinguishes a bad write from a good one. So the default undoes all, and both are flags.
- **`--principal` reads every version.** The last writer alone would undo the write of another principal that the bad job has overwritten. That is now a conflict.
- **A deleted key has no revision.** A resumed revert would restore a key that someone had deleted after the first run restored it. The replica now searches its history for later versions of absent keys.
  The first guess was that the remaining window needed tombstones in the table. [The leader closes it](restoring-writes.md) without them.
- **From another region** it took 7.6 to 8.2 s for 100,000 keys, against 0.8 to 1.1 s. The Go client now sends it to the leader of its first cell: 1.2 to 2.9 s. Moving a running revert, as large scans do, was
  rejected, because the closed stream may have written keys that it has not reported.

## Range deletion

A step deletes the first keys that remain, so concurrent steps with the same start need neither their bounds nor a new log entry. The roofline is the apply of one cell, now about 1.3 µs a key.

| 1M rows | Local | From the other region |
| --- | --- | --- |
| Import, for comparison | 0.8 to 2.1 s | 1.4 to 1.7 s |
| One step at a time | 5.3 s | Not run; 3,900 round trips are 270 s |
| Up to 256 steps, while their latency stays low | 2.1 to 2.3 s | 2.7 to 3.1 s |
| And prefetches of the hash slots, which were 40% of the apply | 1.3 to 1.6 s | 2.4 to 3.4 s |
| And all steps but one as background work | 1.6 to 2.6 s | 2.6 s |

The first window tolerated only an eighth more latency, and could fall to one step. On busy CPUs it took 8 s from the other region. It now tolerates half, and keeps eight steps.

Wrong guess: that this window would protect other requests. Beside 100,000 requests/s, unpaced deletions raised their p99 from 10 ms to between 50 and 250 ms. With pacing, the worst second
of a deletion and two imports had 49 ms. One step stays unpaced, so that a small deletion never waits for the throttle.

Deleting in eight cells at once (the commit "Try a range deletion in several cells at once") took 12.2 s for 9M rows under that load, against 15.9 s for 10M in order and idle. Three nodes each apply
every cell, so there is little to run in parallel. It also gives up the documented ascending order, and was removed. An import of 10M rows takes 8.5 to 9.1 s, so the deletion misses that
target. The remaining profile is flat: each deletion also moves the last record into the freed ID and slot.

### Batches in the table

Each key had its own descent of the ordered index, and so had the record that took over its ID. A step now removes each run of a leaf at once, and a renumbered record is first looked for beside the previous one.
The purge after a split uses the same code. The versions alternated, except in the last two rows.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Batches | `BenchmarkRangeDeletion`, rows written in key order, ns | 886, 912, 715 | 385, 431, 442 |
| | The same, written in random order | 1,123, 1,358, 1,450 | 1,090, 1,223, 1,319 |
| | 1M rows, whose import takes 0.9 to 1.0 s | 1.5, 2.0, 2.0 | 0.7, 1.4, 0.9 |
| | 1M rows of a shuffled file, whose import takes 1.1 to 1.4 s | 2.8, 2.2, 2.7 | 1.6, 1.5, 1.3 |
| 32 to 512 steps in place of 8 to 256 | 3M rows, s | 2.4, 3.9, 2.4 | 2.0, 2.6, 2.3 |
| | 1M rows from the other region, s | 2.1 | 1.6 |
| | 3M rows beside 100,000 requests/s, s; their write p99, ms | 4.8; 13.9 | 3.2; 16.7 |
| The unpaced step is no sample of the throttle | 10M rows, s | 14.0, 16.9, 10.1 | 9.7, 14.5 |
| All three | 10M rows, whose import takes 5.4 to 6.5 s | | 7.1, 6.5, 7.1 |

The unpaced step waits behind the paced ones, so an otherwise idle node had throttled a deletion to 33 MB/s. That no longer occurs, although its gain is within the noise of these runs.

## The exact rules of a revert

- A restored row gets a new revision, the caller as its writer, and its original deadline if it had a TTL. The cell rejects that write after the deadline.
- A revert is not atomic, not even for a key group. A conflict can leave a transaction half undone, so run `--dry-run` first.
- It checks all keys before its first write, so a snapshot that has expired for any of them changes nothing.
- It skips the rows of [etcd namespaces](../docs/etcd.md), whose history it does not need, and refuses a prefix within them.
- It needs a `write` grant on the whole range, and `--dry-run` a `read` grant. Each write counts towards the caller's rate limit.

A deleted key is restored only if its history shows no write since the start of the revert, or since `--from-*`. One that was created and deleted again is thus a conflict. If that history is no longer retained,
the key is `conflict:unverified`; a new revert without `--from-*` restores it. Each batch of such keys delays the other writes of its cell by up to one commit.
