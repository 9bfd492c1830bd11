# The live table or Pebble

## Problem

The live table keeps every latest version in memory, and is custom code. Pebble is a maintained library, and bounds memory by
its cache. Component benchmarks favored the table, but did not show how much of that reaches the whole request path.

## Options

1. **The live table** with the history files.
2. **Pebble in place of only the table.** The history still serves scans at a cut and checkpoints. This was built.
3. **Pebble with versioned keys** in place of both. This was not built. Option 2 gives Pebble its best case for the reads that
   dominate the job: one version per key, a point lookup with a Bloom filter, and no collection of old versions. In return it
   charges Pebble for the history, which the profile below bounds.

Option 2 uses Pebble v2.1.7 with one database per node, no WAL, a 1.5 GiB cache (memtables included) that is larger than the live
data, 64 MiB memtables, 10-bit Bloom filters, the fastest compression, up to two compactions, and one batch per Raft entry. Lookups
run on the event loops and need more than one core, so Pebble gets three loops where the default has one.

Commit b79c0e9 holds the code, and the next commit removes it. Run it as in [routing.md](routing.md), with
`EXPERIMENT_PEBBLE_CACHE_MIB=1536 EXPERIMENT_LOOPS=3` for `cutline dev`.

## Measurements

The method is that of [routing.md](routing.md): three nodes of 3 CPUs, 3M keys, and 230,000 requests/s on 40 connections, of which
about 228,300 count as answered. New clusters alternate three times. Each runs the job twice; the table shows the second run
unless it says otherwise. No run had an error, a wrong answer or a late scan.

| | Live table | Pebble | Pebble, 384 MiB cache (one first run) |
| --- | --- | --- | --- |
| Server µs per request | 18.6, 20.3, 20.7 | 33.0, 27.7, 34.5 | 33.2 |
| The same in the first run | 23.2, 21.5, 16.5 | 33.4, 33.0, 34.3 | |
| Answered, thousands per second | 228, 228, 228 | 228, 217, 228 | 216 |
| Read p50, ms | 4.1, 5.0, 3.6 | 8.0, 215, 15 | 383 |
| Read p99, ms | 22, 45, 32 | 233, 1,037, 423 | 1,938 |
| Write p50, ms | 5.9, 7.0, 6.0 | 10, 221, 17 | 265 |
| Write p99, ms | 23, 46, 37 | 201, 1,103, 389 | 1,549 |
| Resident MiB per node | 2,498-2,893 | 2,458-2,666 | 2,007-2,182 |
| History MiB on one node, beside 577 MiB of WAL | 1,281, 1,164, 931 | 1,250, 1,122, 1,286 | 800 |
| Pebble MiB on that node | | 504, 543, 505 | 540 |
| Load of 3M keys, s | 9.8, 12.7, 17.1 | 17.3, 19.7, 17.3 | 19.9 |

Pebble costs 60% more CPU per request. It is near saturation at this rate, so its latency is mostly queueing. One profile of each,
in CPU seconds of one node over 6 s:

| Part | Live table | Pebble |
| --- | --- | --- |
| Reads, apply and prefetching | at most 1.0 | 8.0 |
| Pebble's flushes and compactions | | 1.4 |
| History: appends, flushes, merges and pages | 0.6 | 0.7 |
| All | 7.2 | 15.5 |

Lookups alone take 7.1 s of Pebble's profile, including the one that each write needs for its conditions and version. If
versioned keys made the history free, Pebble would save 5%, or about 1.5 µs of a 12 µs gap.

## Choice

The live table. Pebble is the better choice only for data that exceeds memory.

## What failed, and limits

- The expected memory gain hardly shows at 3M keys, because most resident memory is not live data. A small cache saved about
  0.6 GiB per node, and could not sustain the rate. With more keys the table grows and the cache does not; that was not measured.
- The disk figures favor the table. With versioned keys, Pebble's compressed files would replace the history and might be smaller.
- The runs are shorter than the retention window, so they do not show the steady state of history collection or of compactions.
- The two sides differ in their number of event loops, which accounts for an unmeasured part of the gap outside the state machine.
