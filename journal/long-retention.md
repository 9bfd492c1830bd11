# Retention per prefix, for months

**Problem.** An auditor reads `policy/` at a cut three weeks old, while `vm/` beside it needs an hour. With one floor per cell and
one index entry per segment of cuts, 30 days would mean 2M index entries in memory and in a manifest that is rewritten every 20 s,
130,000 cut files, a restart that reads every history file, and a copy that outlasts the leader's log. Options that are marked
"reasoned" were not built.

## Floors

Each key has its own floor cut, in a piecewise function that only rises. A floor entry carries one cut, and apply makes it the
floor of every key whose window has passed it. So the entry does not name a rule, and no order of rule changes and floor entries is
wrong. Lengthening a rule needs no code: the floor stays until the window has caught up.

Disk pressure uses the same fact. The root stores only the time and the size of the last step; the window grows from there at one
second per second. There is no message that ends the pressure, and none that a dead node could fail to send. The step applies to
the whole cluster, because the cut log must shrink too, and a scan of all keys would fail anyway (per node: reasoned).
Shrinking has since become [an opt-in](disk-pressure.md).

## A prefix inside a cell

| Option | Verdict |
| --- | --- |
| Keep the whole cell for its longest window | Reasoned. A hot neighbor at 1,250 writes/s keeps 1.6 TB for a prefix that may never change. |
| Split cells at rule boundaries | Reasoned. 1,000 tenants with a rule each would be 2,000 cells, and a key group cannot be split. It stays the cheaper choice for one large prefix. |
| One file per prefix | Reasoned. The file count multiplies by the rules of a cell. |
| **A coverage per file** | A file that only some keys need is rewritten without the others, and its description lists what it still covers. |

The coverage is in the file's description because a restarted node knows no floor until it reaches the root, and a copy may be
newer than the floor that its receiver knows. The files alone must tell an expired read from an empty result.

Narrowing is not enough. The hot keys cause a base every few minutes, and each would leave a copy of the whole prefix. So a base
that only long windows need is dropped unless their own deltas have outgrown the previous one, and narrow deltas are merged.

The first version of that test counted the delta that straddles the base, which still held the hot keys. In
`TestLongWindowCostsOnlyItsOwnVersions` it kept a base every 15 minutes instead of every 65, and had 76 files after 246 minutes,
above the test's limit of 75 for all 1,200. The model test passed throughout: only a test of size finds such a fault.

## The cut log

The index moved into each file, and the manifest keeps about 50 bytes per file. Above 256 files, 16 neighbors of one level are
concatenated, at most twice and up to 256 MiB. An hour therefore never merges, and 30 days need about 530 files, or more where the
size limit applies. Merging the smallest run regardless of level was rejected by reasoning: once most files are large, the same
medium file is copied for every 15 new ones. The log no longer holds a list of its files. A read derives it from the manifest
version that it has acquired, so a merge cannot delete a file under it.

## Reads with 100 times the files

[The list of earlier figures](earlier-figures.md#long-retention) has the figures. A read needs one base and the deltas after it at any age, so
the layout did not have to change. Three costs did grow with the number of files, and were found by reading, so their gains were not
measured separately: opening a file searched the manifest linearly, the check for maintenance ran on the event loop, and a restart
verified every file.

What remains depends on the chain, not on its age: each delta adds about 20 µs to a short scan, to open it and read one block.

The first look-up of an old cut decoded half a segment on average, and the last 16 results are cached.

| Option | First look-up at 2,400 ranges, ms | Bytes per cut |
| --- | --- | --- |
| Segments of 256 cuts | 6.9-8.9 | 1,138 |
| Segments of 32 cuts, each of which repeats all range boundaries | Reasoned: about 1.2 | About twice as many |
| Decoding backwards until every position is known | Reasoned: an idle cell rises once in 200 cuts, so it saves nothing | |
| **Each delta has its length, and some hold all positions** (7da0595) | 0.76-0.88 | 1,123 |

A complete delta is due after 8 times its own size, so it adds at most an eighth where few cells are busy.

Through a real client the history had to be built on a running cluster. A cell flushes at most once a tick, so 8,000 files take seven minutes. The first attempt got 5 files a second
instead of 20: a flush is at least as large as the retry results, and single puts soon had 200 kB of those.

## Copies

A copy that outlasts the leader's retained log was installed, found to be too old, and repeated from nothing. Now a round of 5 s or
more is followed by another that fetches only the source's new files, while the rounds get shorter (`TestCopyOfLongHistoryConverges`).
A replica that had fallen behind still copied everything, because replicas flush at different revisions and share no files. [That has changed](missed-history.md).

## Schedules

Apply cannot use time zones: two nodes with different rule files would diverge. The leader computes the next time, and the entry
carries it. The next pin always exists as a pin of a future time, and no floor passes it, so an outage of the root misses no period.
`time.Date` is ambiguous where midnight is skipped or repeated, so the start of a day is searched in steps of 15 minutes.

## What nodes fetch

Every node fetches floors and pins once a second. A pin that the windows still cover is left out, which is safe because floors and
pins come from one root state. The temporary pins of most scans are therefore never sent. The encoding is cached per region, and
omitted if the node has it.

## The exact rules of floors and pins

The oldest cut that a window keeps is its *floor*. The root decides floors and pins in its log, and nodes learn both together, so a pin either succeeds or fails as expired. A floor
rises in steps of a thousandth of its window, at most a minute, and is per range: a lagging cell holds back only its own history.
A region that is cut off from the root collects nothing, because it cannot know of new pins and rules; `cutline_disk_seconds_until_full` tells how long it can keep writing.

- **A cut** is kept in [both views](../docs/horizon.md#the-two-views-of-a-cut), by a pin as by a window.
- **A future time** can be pinned. Reading it is an error until then. The pin needs nothing at that time, not even the root.
- **`--prefix`** limits a pin to those keys. It then succeeds as long as they are retained, and keeps no others. A read through the
  pin must lie within them (exit code 2); `verify --pin` checks only them.
- **A schedule** pins the start of each hour, day or month in its IANA time zone, as `NAME@2030-02-01T00:00:00+01:00`. Its next pin
  always exists already, and cannot be deleted by itself (exit code 4). Periods that start while the root is down are pinned afterwards, before any history is collected. Deleting a
  schedule leaves its pins of past times.
- **`disk_bytes`** is the size, on all replicas, of the files that a pin needs and the windows do not. It is 0 while the windows
  cover the pin. A file that several pins need counts for each.
- Creating, deleting and reading through a pin by name need the root. Reading a pinned time with `--as-of` does not.
