# The cost of a transaction

## Problem

A transaction of a few bytes can return 2 MiB, which every replica keeps for retries. It can also visit 10,000 rows, or copy 128 MiB
with `keep_value`. Only apply knows which, and apply must not read a budget.

## Options

Only the chosen option was built and measured.

| Option | Result |
| --- | --- |
| Reserve 2 MiB for every transaction | 16 MiB admit only 8 at a time. It is the fallback at feature level 0. |
| Estimate on the leader before proposing | A write that is earlier in the log makes the estimate wrong. |
| A constant limit for each cell | It grows with the number of cells, not with the budget. |
| Drop large results | A retry would no longer return the first response. |
| Put a reserved cost limit in the command, and propose again after an excess | Chosen. A large transaction takes further Raft rounds. |

A retry of a stored result is limited too, but reserves no memory. Read-only transactions copy only the rows that they return, and a
reader yields after a cost of 1 MiB.

## Measurements

Both are deterministic simulations, and each exercises one of the two changes. Throughput was not measured.

| Case | 33a7810 | Now |
| --- | --- | --- |
| 200 transactions that read 1 MB twice, with a budget of 64 MiB | 402 MB on a replica | Below 32 MiB |
| A put behind 2,000 counts of 2,000 rows | Ends after all of them | Ends before half of them |

Only leaders check the account, as with the rest of the memory budget. A node that follows many leaders can exceed its share.
