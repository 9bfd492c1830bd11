# One writer of ascending keys

## Problem

One tenant inserted 20,000 ascending keys of 1,700 bytes a second into six nodes with budgets of 2 GiB. After 52 s three nodes were full and three nearly empty, and up to a quarter of the other tenants' writes failed.
A split in the middle leaves both halves on the same nodes. The balancer's move of the growing cell took over a minute, and the cell could not split meanwhile.

## Where the child starts

| Option | Result |
| --- | --- |
| The split creates the child on other nodes. | Not built. A child gets its retry results, history and first leader from the local replicas of its parent, so this needs a second protocol for splits and their recovery. |
| The cell splits at the end of the sequence, and the balancer moves the child at once. | Chosen. The move starts within about a second, and copies the writes of the first few seconds. |

The split happens at half of the split size, or the parent would be too large and split again. A cell samples a new key for each 256 KiB of new rows, and its keys ascend if seven eighths of the last 32 samples follow seven eighths of the 32 before.
The first version sampled every 61st write. It needed about 4,000 rows, which a cell of large values never has. Cells whose values exceed about a 64th of the split size still split in the middle.

Only a child of such a split is placed. A bulk load writes ascending keys into every cell, and would otherwise move them all.

**Wrong guess:** that the ordinary balancing could be left alone. It took the writes of the child for a lasting load, moved other cells away from it, and moved the child again, which delayed one split until twice the size.
The writes of such a cell now count only after 80 s, and it stays for 30 s once it is placed.

## Which cell is refused

| Option | Result |
| --- | --- |
| A leader near its budget refuses its fastest cell. | Not built. A follower of that cell fills just as fast, and then refuses the cells that it leads. |
| Slow cells may exceed the budget by a margin. | Not built. The fast cell goes on while it has a majority without the full node, and uses up the margin too. |
| A node above 90% asks the voters of its fastest cell to refuse growth for a second, and repeats that. | Chosen. |

A refused cell no longer grows, so the node remembers it for a minute. Growth first came from the size of the table, which rises in pages, and other tenants were detected by samples of their writes.
With a budget of 4 MiB, `TestFastestGrowingCellIsRefusedFirst` then reached the budget. Both are now exact counts.

The cost is that one node above 90% stops the fast cell, although the other two voters could go on. Disk space has no such rule; a [quota](prefix-quotas.md) limits that.

## Measurements

The same scenario at an eighth of the size: budgets of 256 MiB, a split size of 64 MiB, and 2,500 inserts/s beside 4,000 requests/s of the control-plane mix. Six nodes and both generators shared two cores of a heavily
loaded machine, so only the space figures are reliable. Each row is one run.

| Version | Inserts for | Memory of the nodes at the end, MiB | Failed requests of other tenants | Failed inserts |
| --- | --- | --- | --- | --- |
| 0.5 | 70 s | 11 to 256 | 578 | 22% |
| Before the correction of the balancing | 70 s | 159 to 204 | 0 | 0 |
| Before the exact counts | 70 s | 98 to 178 | 0 | **24%**; the cause was not recorded |
| Final | 70 s | 155 to 211 | 0 | 0 |
| Final | 70 s | 171 to 189 | 0 | 0 |
| Final | 70 s | 163 to 180 | 0 | **3.9%**, as `OVERLOADED` during a move of 11 s |
| 0.5 | 110 s, which does not fit | 52 to 301 | 1,587 | 33% |
| Final | 110 s | 198 to 228 | 0 | 21%, all as `grows fastest` |

Moves copied 190 to 310 MiB in the final runs of 70 s, of about 900 MiB on all replicas. During a move of all three voters, six replicas apply the sequence.
