# Streams that migrate between client loops

## Problem

In the main job, the two client loops of three nodes had 53 and 41, 45 and 49, and 52 and 42 busy connections. A loop near saturation has much longer turns with a tenth more load.

A stream joined the loop with the fewest streams at its first operation, and counted there until it closed. But a new client sends its first operation on whichever connection is ready first,
which may be its standby. Failovers and unequal clients have the same effect.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Assign at the second request | It repairs the start, but neither failovers nor unequal rates. |
| Migrate while a stream has no running operation | A stream with operations in other regions always has some. |
| Pause a stream until its operations have finished | That takes up to a round trip between regions. |
| **Migrate at any time, and forward the results of running operations** | It costs one comparison for each result, and uses the rates that redirects already measure. |

gRPC streams do not migrate, but count in the rates. All operations count alike, whatever their cost.

## Measurements

Three nodes of four cores ran the main job with 4M keys for 12 s. The machine was shared, and the generator's own delay had a p99 of 3-14 ms.
The builds alternated, and differ in the migration and the changes of [paused-marking.md](paused-marking.md).

| 1.84M requests/s; p50 / p99 / p99.9, ms | Without | With |
| --- | --- | --- |
| Writes | 6.8 / 28 / 46, 7.0 / 24 / 44, 14.6 / 105 / 139 | 5.5 / 17 / 33, 4.1 / 11 / 27, 10.9 / 31 / 55 |
| Reads | 3.7 / 19 / 40, 3.9 / 19 / 41, 7.4 / 48 / 86 | 3.2 / 11 / 33, 2.6 / 8.9 / 26, 5.7 / 23 / 49 |

A fourth pair differed only in the migration. Writes took 11.0 / 45 / 70 ms without it, and **14.8 / 95 / 151 with it**, where the generator's delay had a p99 of 30 ms.
The gain of the migration alone is therefore not shown.

Each run with the changes was followed by one at a lower rate. Their write p99 was 13 ms at 1.2M/s, 8.8 at 1.4M/s, 49 at 1.0M/s and 29 at 1.4M/s. Only the second had no steal.
