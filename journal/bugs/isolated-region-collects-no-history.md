# A region that is cut off from the root collects no history

Open: it is the price of pins and rules that need only the root.

## Symptom

Found by the audit of known limits. The history of such a region grows until its cells refuse puts, although they have a majority.

## Cause

Only the root raises floors.

## Why the region cannot collect by itself

Take a version that was current at a time T during the partition, and is now older than its window. In one execution, a client on the side of
the root pinned T, or lengthened the window, just after T. The root accepted that, because it has collected nothing of the
range at or above its last reported position. In another execution nobody did. The region receives the same messages in both. If it collects the version, it
breaks an acknowledged pin in the first. Only what had left the window before the partition is safe, and that is at most one step of the floor.

The alternative is that each pin, scheduled pin and longer rule waits for all regions that it covers. A partition would then make a scheduled
snapshot of all keys fail, and lose it for good, whereas refused puts lose nothing and end with the partition.

## Test

`simulation.TestKnownBugIsolatedRegionCollectsNoHistory`.
