# Concurrent pins stalled all cuts

At [the peak](../peak-on-machines.md), the p99 of the cut lag was 2.2 s, although its median was 0.3 s and almost no request failed.

## Cause

Each of 72 processes pins its part of a divided scan after one second. To check that a snapshot is retained, the root built the views of every other pin of that cut.
With a declared cross-cell prefix, a view visited all 2,400 ranges before it was limited to the keys of its pin. The 72nd pin allocated 22 MB, on the loop that seals cuts and serves the other cells of its node.

The stalls began 1.3 s after the start of the second and third scans, in all regions at once. The first scan had none, because `cutline check` had not yet declared its prefixes.

## Fix

Views and floors are built only for the keys of the new pin, and only from pins that add keys. The result of an entry is unchanged, so this needs no feature level.
`TestCostOfPinFollowsItsOwnRanges` requires that neither the cells nor the other pins double the allocations.

## Wrong guesses

- **Moves of root replicas.** The run had three. Three moves in a local cluster raised the lag to at most 0.58 s, and an earlier run had stalls without a move.
- **Retries after 500 ms.** The histogram had peaks 600 ms apart. That is the interval at which all generators take their samples.
- **The size of the entries.** 144 concurrent pins took 0.34 s and delayed no cut in a local cluster of 2,400 cells, which had no declared prefix.
