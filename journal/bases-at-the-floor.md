# Bases at the floor

## Problem

At [the peak](peak-on-machines.md), disks of 24 GB filled with a retention of 2 minutes. Late floors, pins and starved merges were suspected.

The servers lost the 2.1 GB between the warning and the reserve in about 50 s each. That is 43 MB/s, and their deltas were only about 22 MB/s. So **merges were not starved:**
they wrote the other half. The first warnings came on all servers within about two minutes, as expected of cells with equal sizes and write rates.

## What the disk should hold

A server has 8.7 GB of rows, since TLS disables compression. Its placements are 3.7 GB of that and take 23 MB/s, so they are rewritten every 160 s.

| Part | GB |
| --- | --- |
| The rows, and the deltas of the window: the roofline | 8.7 + 3.3 |
| Expired deltas that await the next base | 2-5 |
| Bases within the window, whose inputs must stay until the floor passes them | 3 |
| A pin of all keys that is older than the window. `cutline check` keeps its first pin for its whole run, and half of its pins cover all keys. | 4-6 |
| The WAL | 1 |

## Options

`TestDiskUseOfMainJob` runs the real planner on files of these sizes, without their content. It assumes equal cells and no delay of floors or merges.

| Policy | Peak in 6 minutes, GB | With a pin | Peak in 15 minutes | With a pin | Merged in 15 minutes |
| --- | --- | --- | --- | --- | --- |
| Bases at the head | 19.0 | 22.8 | 20.2 | 26.1 | 23.9 |
| **Bases at the floor, if the window is smaller than the live table** | 15.6 | 19.9 | 17.7 | 23.8 | 21.6 |

The first row fills the disk without any late floor. The second costs a read at the head up to one window of further deltas. Long windows are unchanged.
A first test with real files of a few kilobytes showed no gain, because such deltas are merged across the floor.

## The look-up of floors

It shared three threads of the lowest priority with all reads of old cuts, and made up to two reads through their queue. It now has its own thread at the normal priority.
Whether that queue or the disk caused the 5 and 7 s is unknown. A transfer of the root delays every cut, whereas 7 s of history are 0.2 GB, so the
timeout is now a quarter of the default window, from 5 s to a minute.
