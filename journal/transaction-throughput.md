# What limits transactions of two groups

## Problem

Three nodes of four cores committed 39,000 to 43,000 such transactions a second, against a target of 100,000. The median was 47 ms, and the consensus loops seemed half busy.
**One of three runs now meets the target, so it is still missed.**

## Causes

- **One node led nearly all cells of the benchmark.** It created them by splits, and a child keeps the leader of its parent until the balancer reacts, after 15 s or more. The profiled node led 3 of 34 groups.
  A leader applies on its consensus loop alone. The benchmark now creates the same cells with the cluster. That is a change of the measurement, and no gain of the server.
- **It had one client,** so one loop ran all coordinators. A second case has 12 clients on three nodes.
- **The consensus loops were then 86-96% busy, and the other cores 45%.** A loop spent 29% on followers, whose jobs were too large for helpers and often too few bytes for the worker.

## Changes

`make bench-txn CPUS_PER_NODE=4 SCENARIO_FLAGS='-case-duration 6s -filter two-groups/'`, with a new cluster for each case. Three rounds alternated the variants on a quiet machine, all with the new benchmark.
Each row includes those above it. The figures are thousands of transactions a second.

| Variant | One client, 2,048 callers | 12 clients, 4,096 callers |
| --- | --- | --- |
| 7a56d92b | 42.5, 63.7, 52.8 | 67.8, 80.3, 75.8 |
| Requests and plans in reused memory, and the unrelated commits in between | 65.4, 65.4, 59.9 | 88.3, 79.2, 86.5 |
| The worker starts from 16 KiB of jobs that no helper takes | 73.0, 72.4, 66.4 | 97.0, 97.3, 83.4 |
| A long turn sends the steps of each 128 phases | 83.4, 64.1, 67.4 | 101.8, 83.9, 89.5 |

The gain of the last row is within the noise. With all leaders on one node, one pair of runs of such a variant with one client gave 45.5 and 55.0.
The apply of the three steps has 15 allocations instead of 28, and that of a transaction in one group 2 instead of 13.

One run of 3 s of all cases on the shared machine had 151,000/s for one group, 69,000 and 98,000 for two, and 53,000 on one hot counter. Two groups took 1.6 times the latency of one, and 2.7 times the CPU.

The main job ran four times for 8 s on one cluster, with 3M keys at 1.84M requests/s. A node used 32.2 and 31.5 s of CPU, and then 31.4 and 32.3 s with all keys declared.
The p99 of the cut lag rose from 31-33 ms to 98-109 ms, probably because the horizon follows the slowest declared cell.

**Roofline.** A transaction costs each node 25-30 µs, so four full cores end at 130,000 to 160,000 a second. Apply is about half of that, and its profile is flat.

## Wrong guesses

- **The client's window or admission is the limit.** Neither was changed.
- **The disk is the limit.** With the data in memory and one leading node, the rates were 44.5 and 50.5.
- **A coordinator retains nothing of its plan.** It kept the indexes of the parts, so a reused plan returned results in the order of another transaction. The random simulation showed that at once.
