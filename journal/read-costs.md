# The remaining cost of a read

## Problem

Saturated `read-mostly.json` stopped at 4.05M requests/s, against a target of 6M, and the client loops of the main job were nearly saturated.
[read-confirmation.md](read-confirmation.md) had left a profile in which no function exceeds 6% of a client loop. **The targets for throughput and p99 are still missed.**

## Method

- `go test ./tests/readcost -bench .` runs frames through three simulated nodes with 192 cells and 960,000 keys. It has no sockets and no writes. On a shared machine it varied by 20%,
  and its calls stay in the second-level cache, so it shows only large changes of instructions.
- Most figures are therefore from profiles of a real node, in nanoseconds per request. Where a row says *alternating*, a temporary build changed its variant every 100 ms within one run.
  Steps that a variant did not touch still differed by up to 10%.

## Each change

| Commit | Change | Step | Read-mostly | Main job | Measured |
| --- | --- | --- | --- | --- | --- |
| 7385f915 | The fields of a get are decoded in one function | Decoding | 55 to 43 | 89 to 61 | One pair of runs for these four rows |
| 7be70641 | The usual row is encoded without branches on its lengths | Encoding | 56 to 45 | 136 to 112 | |
| 33b96133 | Calls are aligned, and the prefetch follows the free indexes | Starting a call | 139 to 123 | 182 to 185 | Alternating, the prefetch alone: 146 to 142 |
| faaea6a3 | Probes and replies are decoded before their groups are loaded | Probes | 23 to 14 | 122 to 98 | |
| faaea6a3, e7eecddc | A write takes its leader from the read tracker; its admission window is prefetched | Starting a write | 86 to 64 | 139 to 110 | The same pair |
| 009998fb | Each read prefetches one call of the next batch | Finishing a call | 67 to 52 | 76 to 65 | Alternating |
| b02d49b2 | Each result of a write prefetches one later call | Results of local writes | 38 to 28 | 50 to 40 | Alternating |
| e4cd3e44 | Batches of 64 reads instead of 32 | Prefetching | 217 to 206 | 318 to 317 | Alternating; within the noise |

Three alternating runs on another machine compare 32d4faaa with ef7d294c, which has the first five rows:

| | Before | After |
| --- | --- | --- |
| Saturated read-mostly, M requests/s | 3.58, 3.74, 3.85 | 4.13, 4.12, 4.18 |
| `BenchmarkReads`, requests of 6 gets, ns per get | 906, 1,172, 975 | 809, 844, 882 |
| Requests of 125 gets | 695, 688, 1,112 | 724, 700, 683 |
| Requests of 125 gets at a cut | 1,459, 1,458, 1,399 | 1,098, 1,082, 1,060 |

## All together

Three further alternating runs compare 32d4faaa with a build that adds only the changes of this page. The main job had 3M keys and ran for 6 s. No request failed.

| | Before | After |
| --- | --- | --- |
| Saturated read-mostly, M requests/s | 3.68, 4.06, 3.94 | 4.46, 4.27, 4.87 |
| Its steal, CPU seconds | 2.6, 0.4, 1.2 | 0.3, 0.7, 0.1 |
| Main job at 1.84M/s, read p50 / p99, ms | 24.6 / 152, 6.1 / 22, 9.8 / 29 | 8.8 / 29, 7.4 / 22, 6.2 / 19 |
| Its steal | 10.3, 0.1, 7.5 | 2.2, 0.5, 0.3 |

The latency of the main job follows the steal, and shows no certain gain. With one client per connection at 920,000/s, the read p99 on a shared machine was 56 ms in two runs before, and 68 ms in one after.
In that last run, the generator's own delay had a p99 of 17 ms.

## The processor drops prefetches

The profile showed cache misses on calls that had just been prefetched. A C program on the same AMD EPYC (family 26) issued a burst of `PREFETCHT0`, waited 1 µs, and timed a load from each object.

| Memory | Lines in the burst | Lines that still missed | Time of the burst per object of four lines |
| --- | --- | --- | --- |
| 512 MiB, so that nearly each object misses the TLB | 64; 128; 256 | None | 32; 19; 11 ns |
| 2 MiB, flushed from the caches | 64 to 512 | 40-75%, but none of the first 16 | 1-2 ns |

Page walks slow a burst enough. Without them, as in the dense array of calls, most of a long burst is lost. Such objects are now prefetched one at a time, between other work.
The records of the table stay in bursts.

## Gets at a cut

They now share the staged prefetch of current gets (ca25eb58). For a hot key, the search of its recent versions took 13% of a node, so it starts where the last one ended (8dda9b4c).
The benchmark above has no newer versions, and so shows the first change without the second. `make bench-cut-gets` with 2 s for each mode, in the same alternating runs:

| Thousands of gets/s at a cut, and their ratio to current gets | Before | After |
| --- | --- | --- |
| Three one-core nodes | 451 (0.61), 757 (1.11), 950 (0.98) | 923 (1.28), 1,010 (0.93), 865 (1.05) |
| Six | 1,313 (1.12), 1,229 (1.19), 1,150 (1.18) | 1,516 (1.40), 1,304 (1.09), 1,214 (1.31) |

These runs meet the target of 0.5 with and without the changes, and did not reproduce an earlier 0.33. They are short: current gets run first, while the heap still grows, and few versions have reached a file.
One run of 3 s with only the prefetch, on a shared machine, gave 0.70 on six nodes.

## What failed

| Variant | Result |
| --- | --- |
| Loads instead of prefetches, which are never dropped | Finishing a call fell from 86 to 41-55 ns, but the loads wait: prefetching rose from 214 to 283-303. |
| A prefetch and then a load; loads for all but the table | 1,033 ns for the steps of a client loop in both cases, against 1,028. |
| Prefetching all routing tables once in a busy turn (e7eecddc, removed by c5fc2478) | Routing took 106 ns with prefetches, 107 with loads and 107 with neither. |
| Evaluating in the order of arrival, without the sort by cell | Prefetching rose from 217 to 255 ns. |
| One prefetch at a time for forwarded replies, and for writes on the consensus loop | 38 to 43 ns, and 19 to 17. |

## Roofline, and what remains

A read needs about 250 ns. In read-mostly its steps take about 730 ns per request: prefetching 206, starting 143, routing 92, the lookup 85, confirming 56, and decoding, encoding and finishing 50 each.
The 13% of writes take more of the node than all reads: about 190 ns on the client loops, 360 for apply, 260 for history and 90 for the WAL, without Raft and sockets.
At 6M requests/s, twelve cores allow 2,000 ns in all, and that profile has 2,300. Both kinds of request must become cheaper, and the load must spread evenly.

With one client per connection, `sendto` takes 36% of the threads of the client loops, half of it as the receiver's work on loopback. Evaluating reads takes 11%. None of these changes reduces the number of frames.
