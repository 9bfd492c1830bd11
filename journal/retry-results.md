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

## Measurement

`go test ./internal/cell -bench Put`: encoding and applying a put of 245 bytes costs 0.73 µs in entries of 16, on one cell
with 25,000 keys, while the retained results grow to 1.5M (one run, shared AMD EPYC virtual machine).
