# A move to a region without an archive

## Problem

A cell that left a region with an archive for one without never archived its writes since the last upload. That was one interval, or a whole outage of the store; see finding 5 of [the test of the archive](archive-faults.md).

| Option | Verdict |
| --- | --- |
| The move waits for a last upload | An outage of the store would block an evacuation, and the writes would have to stop. |
| The new replicas write to the old store | They may lack its mount or its credentials. |
| The response of an upload carries the tables | A base, or one step of a backlog, can exceed the 64 MiB of a message. |
| **The new replicas send each table to the coordinator of the old region** | Chosen. The rounds, chains, gaps and retries stay the same. |

## Design

The root records a departure in the entry that changes the region of the cell, and holds the history of those keys as it does in a region with an archive. A report of the old region that reaches the time of the move removes the departure.
`internal/archive/writer/departures.go` has the steps.

The last round ends at its own time, and not at the move. A limit at the move could never be reached if that time were in a lost interval, or had expired, and the root would hold the history forever.

## A wrong first attempt

The first version removed a departure once any cause had released its history, and reported a gap unless the chain had a flag for a covered move. In 3 of 12 random runs, that gave a needless gap of one second after the move.
In two of them, the root recorded the move just before a round that did not know of it yet; the third was not traced. Now only a report removes a departure, so disk pressure takes the usual path to a gap, and the flag is gone.

## Results

`TestOldRegionArchivesCellThatMovedToRegionWithoutArchive` fails with the former code, with a gap of 44 s. A temporary variant of `TestArchivesUnderRandomFaults` disabled the archive of the first region, and read each departure at its time.
Its 20 runs had 25 departures, no gap, no failed read and no departure left at the end.
The test of disk pressure at first found no gap: its cell had too few writes to collect anything, and the archive had the put. It now writes, and first requires that the cluster has released the put.

## An independent test

One run used the six processes of `cutline dev --regions 2`, with an archive in a directory for `r00` only, and an interval of 15 s. It wrote 50 versions of 20 keys and deleted one key.
It then ran `rule set moved/ --region r01` within 0.2 s of the last write, and wrote 12 more versions. The move took under 5 s.

| Time | Result |
| --- | --- |
| Right after the move | The archive refused a scan from before the move as not yet archived, so the history was pending. |
| 32 s later | `scan --archive --as-of` printed the same bytes as the cluster at 10 of 10 times: five before the `rule set`, four during the move, and one right after it. `archive status` had no gap and no error. |
| As of 32 s after the move | The scan exited 2, and named the region `r01`. |

The run had no faults and no other load, and all nodes could access the directory.

## Limits

- The relay has run under faults only in the simulation. An upload holds about 16 MiB and one more step in memory, or a whole base if the keys have no chain.
- A recovery in a region without an archive records no departure, because a dead region would hold the history forever. The old region reports a gap if it returns.
- If the new region has an archive, that one takes over the pending history. Disabling it before its first upload gives that history up, and the old region reports no gap.
