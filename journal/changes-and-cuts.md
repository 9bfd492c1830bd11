# Changes of the directory delayed cuts

## Problem

On [486 one-core machines](peak-on-machines.md#one-core-machines), six runs of `cutline check` raised the cut lag p99 to 854-952 ms. Their readers were blamed.

96 local nodes with `GOMAXPROCS=1` reproduced that figure, in six regions with 2,400 cells and 600 writes/s: 902 ms in the worst writer region, against 333 ms before the checks.
The 50 worst samples were all in the first two seconds, in which the checks set their rules. For each rule:

- Every root replica copied all cells, on the loop that applies cuts.
- The leader encoded the whole directory for the response. That and the copy were about a third of its profile.
- The calling node decoded it on the loop that sends its reports. Its source did not know that version, and sent the whole directory again, which the loop that receives cuts decoded.

## Changes

A rule change shares the cells of the previous directory. The responses of 20 µs for each cell, at most 250 ms, share one encoding. Workers decode directories.
Reports from before a split are aligned in one pass. No message or entry changes. Consecutive changes of one caller are now at least 48 ms apart at 2,400 cells.

Not built: a response with only the changed parts. It needs a new call, and an index of every version on the leader.

## Measurements

The p99 of the worst writer region, in ms. The changes were measured only together, and only the last row has the workers for the updates from a source.

| Nodes; time with checks | Without checks | Before | After |
| --- | --- | --- | --- |
| 36; 10 s | 312-318 | 465 | 331 |
| 96; 10 s, alternating | 322-339 | 845, 692, 598 | 536, 377, 526 |
| 96; 23 s | 322-333 | 902 | 415 |

The remaining peak comes 9 to 10 s after the start of the checks. In the last run, one of the 18 shared CPUs was idle then, and two of four sampled nodes spent a third of their time mapping pages for their heaps.
Separate machines may not have that peak. **Nothing ran on real machines,** and the lag at the full load was not examined.
