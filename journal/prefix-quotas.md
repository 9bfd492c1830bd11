# A quota for the data of a prefix

## Problem

One prefix could fill the memory budget of its nodes. They then refused every put and increment of every tenant, even the increment of an existing counter.

## Who adds up the cells

| Option | Result |
| --- | --- |
| An equal share of the quota for each cell | Rejected. Cells differ in size by orders of magnitude, and each split changes all shares. |
| The root, with a flag in the directory | Rejected. A region that is cut off could neither reach a quota nor get below it again (I8). |
| The balancer's reports | Rejected. They cover one region, and are up to 3 s old. |
| Each leader asks all others | Rejected. A large prefix on 165 nodes would cost 27,000 calls in each round. |
| Each node reports to the voters of the first cell of the prefix | Chosen. It costs three calls per node and round, needs no election, and stores nothing. |

None of the rejected options was built. An exact quota would need a transaction across cells for each put, so the limit lags by about a round.

The size is that of the table's slots. The memory of a table also depends on its history of allocations, so a delete would not always have lowered it.

## Writes that add no data

A leader looks up the row before it refuses a write. Such a write still adds history, so it needs disk space on a majority. The flag in pings
therefore tells a full disk from full memory. 14cca3b reads both values as full, and its own flag counts as a full disk.

## Measurements

Three nodes on one shared machine, keys of 16 bytes.

| Value bytes | 0 | 16 | 100 | 1,000 | 4,096 | 70,000 | 1,048,576 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Counted bytes per row | 48 | 64 | 144 | 1,088 | 4,352 | 73,728 | 1,114,112 |

With 24,000 to 34,000 new rows/s, a quota of 20 MiB was exceeded by 0.10, 0.11, 0.01, 0.05 and 0.04 s of the writes. With one accountant paused at two
thirds of the quota, it was 0.09, 0.07 and 0.16 s.

## Bugs that the measurements found

- A parent counted the rows of its child until it had purged them. After a split of a million rows, a prefix at 76% of its quota refused writes for 2.3 s,
  and an almost empty one for 3.3 s. The parent now subtracts the size of the child.
- A node without quotas looked for one once a second. After `--wait`, a first quota of 100 KiB admitted 11 MB. A new directory now starts the round.
  That left 6 MB in two of three runs on a cluster that had just started, so a change of a quota also waits for the nodes, as that of a grant does.

## The exact rules of a quota and its disk share

- A row counts once, as its key and value plus about 30 bytes, rounded up by at most 16 bytes or a sixteenth. History does not count, nor does that of an [etcd namespace](../docs/etcd.md#quota-and-compaction), which its own quota bounds. `rule list` shows the usage.
- History has a share of each disk. The files of the prefix on a node may take four times its quota, plus as much as remains free there above the
  [reserve](../docs/retention.md#disk-pressure). Beyond that, its cells with a voter or a mirror on that node refuse **all** puts and increments as `NO_SPACE`, so that other prefixes keep their space.
  Reads, deletes and renewals go on. Puts resume within 2 s once history has expired, or the quota is raised. The empty prefix has no such share.
- A node that other data has nearly filled stops only the cells that it leads, or that have no majority without such nodes. In the other cells its follower or mirror pauses and lags, until the history of
  the leader fits the share or the cell needs it. That applies below the reserve. It also applies if, ever since the prefix exceeded its share, its files and the space above the reserve are under a tenth of the disk, or that space is under a third of their excess over four quotas.
  Neither applies if the WAL of the node exceeds all its other data, and its size alone would be enough space above the reserve.
- A replica that returns or resumes copies only the current state at once. It copies the [history that it has missed](../docs/placement.md#older-history) once that fits the share.
- The quotas of all enclosing prefixes apply. Only an administrator of all keys can change a quota, or delete its rule.
- Cells split at the ends of the prefix, so it cannot end inside a key group. The quota applies once they have, which `--wait` awaits.
  A change returns once the reachable nodes have it, or after 3 s.
- Usage is measured ten times a second, so a prefix can exceed its quota by up to about 0.2 s of its writes, plus a round trip if it spans regions.
  A node that reaches no voter of the first cell of the prefix keeps its last measurement.
- A cell that is cut off counts with its last size. If those voters have all restarted or moved since, `rule list` shows no usage until it returns,
  and no node lowers its last measurement.
