# Timing every operation

**Problem.** The main job has small values, short keys and one interface. Other shapes and interfaces could hide large gaps.

**Method.** `make bench-operations`, `bench-large-values`, `bench-churn` and `bench-scan`, on three nodes of three CPUs each. The
machine and its disk were shared with other load, so wall-clock figures vary by up to 2x between runs. Server CPU time is steadier.

## The first survey

One run of 150 ms for each figure. Latency is the p50 in ms of one caller, with 48-byte keys and 16-byte values unless noted.

| Operation | Go client | Unary gRPC | CLI |
| --- | --- | --- | --- |
| Get; at a cut | 0.38; 0.30 | 0.63; 0.35 | 15; 17 |
| Put; conditional | 1.4; 1.4 | 1.8; 1.8 | 17; 16 |
| Delete; increment | 1.1; 1.4 | 1.9; 1.6 | 17; 17 |
| List of 20 rows | 0.40 | 0.58 | 14 |
| Cut look-up; create and delete a pin | 0.39; 4.3 | 0.32; 4.0 | 17; 40 |
| Scan; digest of 100,000 rows | 37; 16 | 38; 14 | 128; none |
| The same with 1 KiB values | 129; 38 | 137; 39 | **1,640**; none |
| Get; put of 64 KiB | 0.51; 1.4 | 0.73; 1.5 | 17; 16 |
| Get; put of 1 MiB | 2.3; 8.3 | 2.2; 5.2 | **87**; 26 |
| Get; put with a 4 KiB key | 0.38; 1.6 | not run | 15; 16 |

Sequential and random keys do not differ at this size. Keys that share 4,080 bytes halve the put rate of 64 callers, and leave the rate
of gets nearly unchanged. Most of a CLI call is the start of the process; no package takes more than 1 ms to initialize.

Churn is level. With 236 MiB live, eight rounds with values from 200 B to 20 KB accounted for 342 to 397 MiB. The resident size was
624 MiB after the first round and 741 MiB after the last. It peaked at 1,268 MiB with 20 KB values, which are on the Go heap.

## Fixes, worst first

| Gap and cause | Change | Before | After |
| --- | --- | --- | --- |
| 512 clients with 1 MiB values on 96 cells: congestion collapse. Each cell queues 32 MiB, far more in sum than the disk writes before the attempts time out. | A node admits 16 MiB of large values, and spreads the suggested retries at 128 MiB/s. | 23, 29 puts/s; 3.1, 6.5 GiB; 34, 1 elections | 135, 216 puts/s; 2.0, 2.3 GiB; no election |
| The CLI quoted binary values rune by rune, and copied each row several times. | A table of escapes, appended in place. | 1.04, 1.13, 1.11 s for 50,000 rows of 1 KiB | 0.37, 0.40, 0.42 s |
| The default buffer pool of gRPC clears 1 MiB for any message above 32 KiB. | Power-of-two classes, not cleared. | 252, 260, 219 us of server CPU per get of 64 KiB | 207, 229, 176 us |
| Each scan page was allocated. | Pages are reused. | 1.56, 1.71, 1.59 M rows per CPU second | 1.83, 1.94, 1.74 M |
| gRPC sent 32 KiB per system call. | 256 KiB. | 1.83, 1.94, 1.74 M rows per CPU second | 1.84, 2.00, 1.98 M |

The first row has two runs of each side, not alternated; the others alternated three times. With the default 6 cells, 64 and 256 clients
had caused neither elections nor failures, so the collapse showed only with many cells. Of 2,048 requests in flight, 187 and 887 still
failed after their 10 s: they offer more than the disk takes in that time. The budget has a cost: a cell without a majority can hold it until
its attempts time out, and large puts to other cells are refused meanwhile.

I expected the allocations to dominate a scan. They did not: for 1 KiB values, reusing pages showed no gain. The profile has a third
each in reading the files, in socket writes, and in encoding and the rest.

## Remaining gaps

- **Scans take every CPU.** Three unthrottled scans raised write p99 from 4-12 ms to 21-34 ms, or 2.4 to 6 times. One scan gave 1.6 times.
  A sleep of 3 ms before each page gave 1.2 and 1.5 times, at 2.8 M instead of 4.5 M rows/s. It also halves the rate on an idle cluster, so
  it was not kept. Lower thread priorities have since closed this gap ([scheduling.md](scheduling.md)).
- **Pacing slows a few synchronous callers.** 64 callers wait 2.7 ms for a get that takes one caller 0.4 ms, while the servers use one of nine CPUs.
- **Unsent results are bounded for each connection (32 MiB), not for each node.** Many slow readers of large values can add up.
- **A base record of the WAL grows by appending.** With 1 MiB values, that was 15% of the CPU of a node, on its event loops. Commit bf1711f
  sizes it in advance; the gain was not timed.
