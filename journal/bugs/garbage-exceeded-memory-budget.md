# Garbage exceeded the memory budget

**Symptom.** At `--memory-budget 64MiB`, bursts of 1,000 transactions raised the resident size of a node to 892 MiB. With `GOGC=50` it was about 100 MiB.

**Cause.** The collector's headroom followed the machine's memory and the allocation rate, but not the budget. It is also set as a percentage of the live
heap, every 250 ms. An idle node had up to 2,000%, which a burst then multiplied with a much larger live heap.

**Fix.** The percentage is at most what gives half of the budget at a live heap of 64 MiB or more, but the budget does not lower it below 25%. With the default budget on a
machine of 4 GiB or more, it is unchanged for a live heap of 16 MiB or more. A [soft memory limit](../memory-accounts.md) bounds the whole process.

Peak resident MiB of the largest of three nodes, from one rehearsal each on a shared machine. A node has 50 to 70 MiB before the burst, and more in the last row.

| Transaction | Before | After |
| --- | --- | --- |
| Reads 9,999 rows, etcd API | 892 | 95 |
| Reads 9,999 rows and writes, frames | 668 | 79 |
| Reads 1 MB twice, etcd API | 740 | 177 |
| `keep_value` on one value of 1 MB, frames | 449 | 155 |
| `keep_value` on 20 values of 1 MB, frames | 780 | 225 |

**Tests.** `heap.TestHeadroomRespectsMemoryBudget`, `heap.TestDefaultBudgetKeepsHeadroom` and `tests.TestMemoryBudgetLimitsCollectorHeadroom`.
