# Retry results

## Problem

A write must take effect at most once, so a cell keeps each result until its revision passes the request's deadline. At
500,000 writes/s and 10 s deadlines a node holds 5M results. They must not be scanned by the collector, expired one by one or
copied on the event loop, and a restart must not change any answer.

## Choice

Every attempt has the same deadline, so results are grouped in buckets of 2^20 µs of deadlines. A bucket is an append-only
list of 40-byte results and a hash index. A lookup reads one bucket, expiry drops whole buckets, and a checkpoint copies two
slice headers per bucket. One Go map with an expiry heap was rejected without measuring, because a checkpoint would have to
copy it on the loop.

Two rules keep answers independent of when a bucket is dropped:

- Every command takes a revision, even a retry or a failed condition. It is rejected if that revision exceeds its deadline,
  before any lookup. A result that outlives its deadline is therefore never visible.
- A request is identified by its ID and its deadline together.

Error messages are not stored. They are built from the stored code, one number and the retried operation.

Each checkpoint rewrites all results, an estimated 26 bytes each. A cell whose encoded state exceeds the flush size uses the
size of that state as its flush size, so results at most double the bytes that flushes write.

## Measurements

In the first version, encoding and applying a put of 245 bytes costs 0.73 µs in entries of 16, on one cell
with 25,000 keys, while the retained results grow to 1.5M (one run, shared AMD EPYC virtual machine).

Two costs appeared at the rate of a saturated node:

| Problem | Change | Gain |
| --- | --- | --- |
| Each bucket grew its index by splits, and became garbage when it expired | Buckets use arena pages, and start at the size of the preceding bucket. A checkpoint holds a reference to each. | With the table's changes, `BenchmarkSaturatedNode`: 0.95 to 0.50 µs per put. `BenchmarkLargeNode` allocates nothing in the steady state, against 70 bytes per write. |
| The encoded results were copied five times per flush, stayed in memory in the manifest, and were rewritten by each base and each collection | Above 1/64 of the flush size they are streamed to a file of their own | `BenchmarkSaturatedStorage`: 1.84 to 1.42 µs and 310 to 105 bytes allocated per put, including the arena's growth (one run each) |
| The store that appends a result missed the cache: 9% of a write's profile | Prefetch it with the entry | 1.63 to 1.61 µs, within the noise |

Not tried: writing only the results since the last flush. A cell flushes about once per deadline at 1M puts/s over 96 cells, so
each result is already written about once. It would help a single very hot cell.
