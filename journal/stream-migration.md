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

The migration was not timed alone.
