# The space of pins, and low disks

## Problem

At [the peak](peak-on-machines.md), the history of the median server grew from 8.5 to 20 GB in 6 minutes, and two disks of 25 GB filled.
`cutline check` created pins from second 88 to second 188. Half of its pins cover all keys; the records do not show which ones did.

- Until its first pin left the window, history grew by 26 MB/s, as [the model](bases-at-the-floor.md) predicts. It then grew by about 40 MB/s:
  cells wrote bases whose inputs the pins kept. Postponed merges are no cause, because a merge of deltas frees no version.
- **A node at its reserve filled its own disk.** It rewrote quiet cells 20 times sooner, although pins kept their files. One server went from 2.1 GB free to `ENOSPC` in 11 s.
- On a full disk, any pin below the floor prevented every base. That server logged 1,106 failures of maintenance.
- After its recovery timeout, `check` deleted its pins with the expired context. They would have stayed for 30 minutes.

## Options

`TestDiskUseOfMainJob` runs the planner for one server, here with pins of all keys at 88 and 187 s. It refuses no write, so sizes can exceed the disk. Sizes are in GB.

| Policy | Minute 4 | Minute 5 | Minute 6 | Minute 7 | Peak in 15 minutes | Merged |
| --- | --- | --- | --- | --- | --- | --- |
| Measured: the median server | 16.1 | 18.2 | 19.5 | | | |
| Measured: the fullest server with records | 19.1 | 21.3 | 24.2 | | | |
| Earlier policy, disk of 100 GB | 16.0 | 18.8 | 21.6 | 23.5 | 28.0 | 17.4 |
| Earlier policy, disk of 24.3 GB | 16.0 | 18.8 | 21.6 | 28.5 | 32.3 | 50.8 |
| No base that frees less than its size because of a pin, 100 GB | 15.0 | 16.5 | 18.1 | 19.7 | 26.0 | 13.2 |
| **Also early bases by yield, 24.3 GB** | 15.0 | 16.5 | 18.0 | 18.1 | 23.6 | 34.0 |
| No pin | 14.8 | 15.0 | 15.9 | 16.1 | 17.2 | 17.4 |

The roofline is about 19.4 GB: the rows, the window, and for each pin the 3.7 GB of rows that are overwritten. With two such pins this disk still reaches its
reserve after 10 minutes. The new policy has not run on real servers.

The yield of a base is the space that it reclaims for each byte written. The required yield falls from 1/4 at three times the reserve to 1/16 at the reserve.
That orders the cells of a node without a shared queue. Its cost is I/O: without a pin, a disk of 19 GB merges 51 GB in place of 22, and has the same peak.

The first estimate of the yield gave pins their own copies of shared rows in two cases. It took the size of a base from the live table, so
10 pins before a deletion of all rows grew a history from 0.11 to 1.02 MB. It also ignored pins of a prefix: 10 of them kept 0.66 MB for 0.2 MB of versions.
An early base now needs its yield in every span, and counts as at least as large as the base that a pin keeps.

On a full disk, a base is written only if no pin needs any of its inputs. An estimate that is too low could otherwise use up the ballast.

## Moves

| Moves | When | Cause | Change |
| --- | --- | --- | --- |
| 216 | During the load, from 16 s after the start | The load began in the balancer's first window, so the first cells to fill had no idle window and seemed hot. | Such write rates do not count while the region is being filled. In `TestBulkLoadOfNewRegionCausesNoMoves`, 75 and 106 moves became 0. |
| 85 | From minute 4 | Low disks, whose targets were nearly as low | The target needs clearly more space, unless the source refuses writes. |
| 36 | After the traffic | Balance in one region; 32 only changed a leader | Not traced. |
| 7 | | The rules of `check` | |

A move off the full server took about a minute, and only one runs at a time. That is less than the growth of its history.

## The result of `check`

All 8 of its splits took effect, but none was confirmed. By their times in the logs, they took about as long as its request timeout of 3 s. It now repeats a split with an unknown
outcome until the next is due. "The cluster did not recover" was right: two replicas of that cell had full disks. The message now names the state of the cell.
