# Key groups and transactions

The problem: atomic writes to several keys, without a commit protocol across cells, in a store whose cells split by themselves and
without the root. A transaction that only has to fit today's cell would work in testing and fail after the first split.

## What a group is

"Keys that share their first N segments" is not contiguous: `t/42` and `t/42/a` share two segments, but `t/42-b` sorts between
them. A group is therefore the keys that are equal *through* the Nth slash, which is a prefix range. Prefix ranges are nested or
disjoint, so overlapping rules need no precedence: the outermost group counts.

"The longest prefix wins", as for regions, was rejected. A rule for `t/42/big/` would cut a hole into the group `t/42/`, and deleting
a rule could then enlarge groups, which needs the whole declaration protocol. Since the outermost group would silently override a
finer rule, such a rule is refused.

## Declaring against concurrent splits

| Option | Why not |
| --- | --- |
| Check the directory's boundaries in the root only | A cell splits without the root, so the root can be behind. |
| Reserve in each cell, commit in the root, then activate | A reservation must expire if the coordinator dies. A cell that is cut off from the root beyond that time can then split a committed group. |
| Cells only, with rollback by the coordinator | A dead coordinator leaves cells that disagree, so it needs reconciliation anyway. |
| **The root stores the declaration, and leaders copy it into their logs** | Chosen. |

Each cell's log orders the declaration against its splits. The request then reads every cell of the prefix until it has the version,
following the ends that the cells report, and so sees every boundary that can ever precede the declaration. Nobody has to roll
back: a split is resent to the root until it is recorded, and recording one inside a group restores the previous depth. The
coordinator holds no state.

A wrong first version: a cell rejected a transaction if its *group* extended beyond the cell. During a change from depth 3 to 2 that
is going to fail, that would have rejected working depth-3 transactions for a second. The cell now requires only that the *keys* are
its own. `TestDeclarationRacesWithSplit` sends such transactions throughout.

## Representation

The main job's `Operation` and `Result` must not grow. The request therefore travels encoded in `value`, and the response in the row.
Forwarding, size limits, the log and retries then needed no change, and the bytes are never encoded twice. The cost is that a
transaction is decoded at each validation and on each replica; [performance](../docs/performance.md#transactions) has the CPU per call.

A first version recognized such a row by its lack of a revision. Tests with rows without revisions showed how fragile that was; the
row now has a fixed key.

A transaction runs against an overlay, and commits only if every operation succeeds. An undo log would have had to restore slabs and
indexes, and to hold back versions from the history anyway.

Responses contain rows, so a retry needs more than the 40-byte result of a put. Reading them again from history at the transaction's
revision was rejected: it depends on what a replica has collected, which is how replicas of etcd once diverged. They are stored with
the results, in append-only chunks without pointers, and count towards the memory budget. Failures are stored too, since a delayed
duplicate could otherwise succeed after the caller was told that it failed.

A branch may write each key once, as in etcd. A key thus has one version per revision, and the history, whose files are sorted by key
and revision, needed no change. Flushes and positions fall between log entries, so they never divide a transaction.

## Checking

The checker records each write of a transaction as an operation on its key, so the existing searches cover acknowledged transactions.
For an unknown outcome they accept any subset of the writes, which is exactly the anomaly of interest; the `atomic` promise relates
the parts through the unique value of a put.
