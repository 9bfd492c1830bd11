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

## Rare cases, and the bounds on large transactions

| Case | Behaviour |
| --- | --- |
| A split races with a declaration of key groups | A declaration is a command in the log of each cell, so transactions and splits check it without the root. If the split comes first in some log, `rule set` fails and the root restores the previous depth. Other settings of the same command stay, so with those its outcome is unknown. |
| A put with a TTL outside the home | `expires_at` is the revision of the transaction plus the TTL. The key outlives it by the time that the decision takes to reach its cell. Above 2 s, that time moves the deadline. |
| A cell has a full disk | A transaction across groups with a put or an increment there is refused. One that was already decided completes. |
| A cell has over 64 MiB of locks and decisions, or 16 MiB of locks of one principal | It refuses new transactions across groups as `OVERLOADED`. |

### Large transactions under load

| Resource | Bound on each node |
| --- | --- |
| Responses that are kept for retries | A leader refuses transactions once these take a quarter of `--memory-budget`, or 16 MiB if that is more. A principal may hold three quarters of what the others leave, or half with a large transaction. Without TLS, all callers share the whole, or half. |
| Large transactions in progress | 16 MiB of responses, deleted keys and values that `keep_value` copies, plus 32 bytes for each row in a range. One transaction alone may exceed it. |
| Results that other groups send to the home | 16 MiB for each client loop. Transactions with up to 2 KiB of them are exempt. |
| Read-only transactions | They yield to other requests after about 32,000 rows or 1 MiB, and wait for each other for at most 1 s. |

Beyond a bound, a transaction is refused as `OVERLOADED` and has no effect. A response is freed
at its request's deadline, so shorter timeouts admit more. A transaction counts as large above about 256 KiB on an idle node, and above
2 KiB plus the size of its request on a busy one. It then takes two or more rounds of the log instead of one.
