# Where a write waits on a busy node

## Problem

At 1.84M requests/s on three nodes of four cores, a write spent 6-7 ms between its arrival and its result, a read 2 ms, and a WAL append under 1 ms.
The targets were a p99 of 10 ms at the client, and 1.5M puts/s in `write-only.json`. **Both are missed.**

The consensus loop used 2.5 of a node's 14 CPU seconds in one profile. Apply had 1.57 of them, building entries 0.24, receiving messages 0.22, collecting Raft's output 0.16 and
sending 0.14. One stream for each pair of loops could thus save at most 3% of a node, and was not built.

A write waits for several turns of consensus loops, whose p99 is 3-4 ms. Its result also waited for the end of the turn, although two thirds of the apply are for followers.
A loop now applies its leaders first, and returns their results after each batch of 32 KiB. The apply worker prefetches across cells, and starts from 96 KiB instead of 512.

## Measurements

Temporary switches alternated the variants every 250 ms within each run, on a quiet machine with 192 cells and 3M keys. Times are in ms, on the node that received the request.
Each figure has about 1,500 writes, so a p99 is uncertain. The even runs used profile-guided optimization.

| Write mean / p99 | Before | Early results | Worker from 96 KiB | Early results, worker from 24 KiB |
| --- | --- | --- | --- | --- |
| 1 | 18.8 / 48 | 17.8 / 46 | 18.4 / 43 | 14.3 / 36 |
| 2 | 7.2 / 18 | 7.6 / 25 | 6.8 / 17 | 6.2 / 13 |
| 3 | 7.5 / 16 | 6.5 / 15 | 8.1 / 21 | 7.5 / 18 |
| 4 | 6.9 / 30 | 6.1 / 13 | 6.6 / 18 | 6.2 / 13 |
| 5 | 6.5 / 18 | 5.2 / 12 | 6.0 / 15 | 6.0 / 13 |
| 6 | 6.0 / 16 | 5.3 / 13 | 4.9 / 11 | 5.3 / 12 |

The threshold of 24 KiB raised the median read in all six runs, by up to 26%. Over all variants, clients saw a write p99 of 19-55 ms and a read p99 of 13-42 ms.

The measured prototype returned results at the first follower, or once 64 were waiting. **The final form and the combination have no valid measurement.** Their runs were
on overloaded machines, where the p99 of the send delay was 47 ms or more. Five such runs at 1.2-1.84M requests/s show no gain. Their median writes were 9.1, 5.3, 10.5, 8.6 and 10.3 ms
before; 8.8, 5.6, 11.9, 9.6 and 8.0 with early results; and 8.8, 6.4, 10.3, 8.3 and 10.2 with both changes. With both, the median read was 2-28% higher in each.

## What failed

| Variant | Result |
| --- | --- |
| Profile-guided optimization, from both workloads | 2.2% less CPU for whole runs, generator included. Write-only had 858, 866 and 956 thousand puts/s, against 838, 917 and 921. The build took three minutes of CPU. |
| A second apply worker (the commit "Let two apply workers prefetch across cells") | The mean latency of saturated write-only changed by -6% to +4% in six runs. |
| Applying 24 KiB in each turn | Main job: mean write 8.9 ms against 6.8, and mean read 3.8 against 1.4. Write-only: 24 against 30, with a p99 of 89 against 69. |
| Applying 256 or 768 KiB in each turn | Write-only: 30 and 32 ms against 30. |
| A yield after each turn; time slices of 200 µs for loops; no window on peer connections | Mean write 6.7, 7.2 and 7.5 ms against 6.8. |
| Keeping all other threads off the CPU of the consensus loop, with a yield after each client turn | Mean write 11.1 ms against 11.9, and mean read 3.2 against 2.4. |

The last four rows are single runs on a busy machine, with the earlier layout of three pinned client loops.

Write-only stays at 0.84-0.96M puts/s with 2.6-3.1 of four cores. The turns of its consensus loop have a p99 of 10 ms. At 3.2 µs for each put, even four full cores
would end near 1.25M, so it needs both cheaper puts and less work on that loop.
