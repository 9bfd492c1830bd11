# Leases

## Problem

A lease in one cell must delete keys in any other, exactly once, through splits, moves and crashes, and records without one must not
pay for it. Unless a row has numbers, the options below were compared by reasoning.

## Where a lease lives

| Option | Result |
| --- | --- |
| In the root | Rejected: each renewal would cross regions, and a region without the root would lose all its leases (I8). |
| In the leader's memory, as etcd keeps deadlines | Rejected: every election would renew every lease. |
| In the cell state, beside the records | Rejected: each checkpoint would write all leases again, and no split could divide them. |
| As records under a reserved prefix | Chosen. Checkpoints, splits, moves and placement rules apply unchanged. Lists, scans, transactions and feeds must each omit them. |

The feed first omitted them only while it decoded a page. A watch of all keys had already numbered the changes of that page, so the
node panicked. The random simulation found this as soon as it had a lease load.

## A write that arrives after the end of its lease

A write records its key in the lease, and then goes to the key's cell. The lease can end, and release that cell, in between.

| Option | Result |
| --- | --- |
| The release waits for the deadline of every such write | Rejected: a revocation would take up to a minute. |
| The key's cell checks the lease again afterwards | Rejected: the key would be visible after the revocation has returned, and a fence would be useless. |
| Each cell keeps the IDs of ended leases | Rejected: it needs a bound, and so a time after which a write counts as too late. |
| Each cell keeps the highest end revision in each of 1,024 hash buckets | Chosen. A write carries a revision at which its lease was live, and is refused if its bucket is higher. A collision costs one more check. The state is 8 KiB, and no clock is involved. |

A fenced write uses the same check without attaching its key, so it works for any key and stores nothing. The usual alternative keeps
the highest token in each key. That accepts a former holder until its successor has written that key, and forgets the token with a delete.
The price here is a second commit per write, and a lock that stays taken while a cell that its holder wrote to is unreachable.

Faults rarely hit the interval between the two steps, so the simulated clients pause there. With that, the first seed catches a cell that
ignores the buckets. The random runs did not catch a release that frees the lock before it has closed all cells, in the 7 minutes that they
were given; `TestLockOutlastsDelayedWritesOfItsHolder` does.

## Time

| Option | Result |
| --- | --- |
| Compare deadlines with cluster time | Rejected: an accepted step of an hour, or an outage, would end every lease. |
| Each replica times its records on its monotonic clock | Rejected: replaying the log would restart the TTLs. |
| A list of gaps in each cell, as the root has | Rejected: a later gap would change the order of the index. |
| One total of skipped time for each cell, and each deadline in measured time | Chosen. Two entries more than 2 s apart add their distance. The leader proposes the smaller steps of its own clock. |

Without the first rule, the cases `outage` and `restart with a step` of `TestFaultsNeitherShortenNorRestartTTLs` fail. Without the second,
`small clock step` does.

## The index of deadlines

The index is exact and derived from the records, so an expiry command names no keys and followers collect no outdated entries. At first, a
second `table.Table` held both keys and leases. Its hashed entries took two thirds of the time of a renewal in a profile, and e1acf40 moved leases
to a B-tree of deadline and ID. `BenchmarkRenewal`, with a million leases, ran alternately on a shared machine:

| Index | ns per renewal, three runs | Bytes per lease, with its record |
| --- | --- | --- |
| `table.Table` | 4,809, 1,855, 1,615 | 238 |
| B-tree | 1,000, 1,233, 865 | 160, of which 32 are an estimate |

## Splits of a cell of leases

A million leases that start in one cell split it several times, and those splits, not the renewals, raise the p99 of other cells. They
run on the event loop that also applies the renewals. The table has the write p99 of the main job with the leases over that without them,
directly after all were granted. Each figure is one run on a shared machine, so only the trend counts.

| Change | Ratio |
| --- | --- |
| A lease counts as 4 records in a step of a split | 3.7, 5.7, 6.7 |
| It counts as 16 | 3.7; 2.4 on a quiet machine |
| A cell also splits at 150,000 leases | 1.9 |
| The leases start in 12 cells | 1.0 and 1.3 on a quiet machine |

## Lists of kube-apiserver

Each list takes 104 ms, against 42 to 47 ms with etcd 3.4. The probable cause, which was not verified: a header revision rises even without
writes, so each list waits for the watch cache's next progress request.

## etcd's mutex

Its transaction creates one key and reads the whole prefix.

| Option | Result |
| --- | --- |
| Declare a key group at the first use | Rejected: it needs the root, there are at most 1,024 rules, and a boundary may already lie in the prefix. |
| Keep automatic splits out of such prefixes | Rejected: other keys under the prefix, imports and operators also create boundaries. |
| Write the key, and read the prefix as of that revision | Chosen. Two cells can assign the same revision, and both sessions would then hold the lock, so the greater key joins again. |

## The main job without leases

21b663d and its parent ran `make bench CELLS=96 CPUS_PER_NODE=4 KEYS=3000000 RATE=920000 WARMUP=2 DURATION=8` alternately. The host was
contended during the first two pairs.

| Commit | Write p99, ms | Read p99, ms | Server CPU, s |
| --- | --- | --- | --- |
| Parent | 59.4, 20.8, 15.3 | 40.6, 12.7, 9.3 | 93.3, 91.4, 90.3 |
| With leases | 37.7, 19.8, 14.9 | 23.2, 11.4, 9.1 | 85.1, 92.5, 90.9 |

## Rare cases of deadlines and locks

| Case | Behaviour |
| --- | --- |
| A slow commit | The TTL runs from the commit, also if its leader then fails. `expires_at` is computed before the commit, so the key outlives that time. |
| A leader has not seen the commit, because its replica was restarted or copied since | It adds a grace period: 0.2 s, or the longest commit of a TTL in that cell until all slow deadlines have passed. Further elections do not add to it. |
| A cell cannot commit, but its leader goes on proposing | The leader measures the time between two commits. Above 2 s, or if its majority has restarted meanwhile, it moves the deadlines by that time. |
| Cluster time [steps forward](../docs/fault-model.md#clocks) | Deadlines move by as much. |
| A cell moves to another region, or elects a leader there | Deadlines move by the time that this region is ahead, and up to a round trip. |
| A deadline has moved | Current reads and backups have the moved deadline. Snapshots, history and feeds show that of the write. A backup from a mirror that is more than 2 s behind counts that lag as an outage. A voter does so only with `--allow-incomplete`, and otherwise refuses. |
| A disk is below its [reserve](../docs/runbooks.md#a-full-disk) | Renewals go on. If they are many and half of the remaining space is gone, the leader refuses them until that space is free again. That time counts as an outage of the cell, until each refused holder has sent no renewal for its TTL. |
| A revocation of many keys | Its timeout counts only the time without progress. A gRPC call that reaches its deadline while it makes progress has `Error.lease_end_revision`; repeat it with that in the header `cutline-lease-end-revision`. |
| More is due than a node may expire | In each cell, leases come first, but those that become due later take at most half of the batches. Batches of up to 256 do not wait for the larger ones that complete a key group, so together they can briefly reach twice the limit. |
| The cell of a lease is unavailable during a backup | The backup succeeds, and names the omission. Mirror `~cutline/leases/` to avoid that. |
| A restore is repeated | It also renews the leases that an earlier one has granted. |
| Leases are granted in a region that would be their mirror region | Their mirror is in the region that they would have inherited. |

| Case | Behaviour |
| --- | --- |
| A put takes the key of a lock whose token has been used | It first fences the former holder, which needs the cell of that lease and those of its writes. It is `INVALID` under that token itself. The former holder keeps its lease and its other keys. |
| That put fails or times out | The holder keeps its token, and its fenced writes are retried for up to 2 s. |
| Any lock of the lease was taken over, or the node has verified about 100,000 other tokens | The next write with a token commits in the cell of the lock again. |
| A waiter or its node is paused | A paused waiter delays those behind it by up to 1.5 s, and a paused node its waiters by up to 3 s. |
| A client waits for more than 256 different locks | It does not use the queues of its node. |
| A lease has many keys | A lease records the keys that are attached to it or written with its tokens, and its release needs their cells. Above 16 keys in one cell or 4 KiB in all, it records the closest ones as a range, usually their common prefix. Above 16 KiB, a range may span cells. The release then needs every cell in that range. |

Each checkpoint of a cell includes the locks whose token has been used, and the existing keys that a put has given another lease. It also
includes up to about 256 deleted locks of each lease, or more if they were all held at once. [The package comment](../internal/leasing/doc.go) has the protocol.

## How the Go client checks a lock and renews a session

`lock.GetContext()` ends when the lock may be lost: with its session, or when a read of its key, three times in each TTL, finds another holder or has failed for a TTL. An acquisition that has taken over half of the TTL reads the key before it returns, and fails with `ErrOutcomeUnknown` unless it still holds it. Such a read is a get with the request header `cutline-lock-check`, which returns no value and takes nothing from other calls under a rate limit. To protect another system, pass it `lock.Token.Revision`, which increases with each holder, also [across a recovery](../docs/recovery.md#lost-intervals), with one [known issue](../README.md#known-issues). To break a lock, revoke its lease.

Go sessions with a TTL of 1.5 s or more renew at multiples of 100 ms on the wall clock, so that their renewals share entries. Do the same in other clients.

## The records of leases

A lease is a record with the key `~cutline/leases/ID`, where the ID has 16 lowercase hexadecimal digits. Reads, feeds and deletes omit these records, and a put that would create one is invalid.
Each renewal is a write, and stays in the history for the retention window. A cell splits once it holds 150,000 leases.

The first four digits of an ID name the region that granted the lease. The first grant in a region adds a [rule](../docs/placement.md) that brings those records there, if they were placed in one other region.
From then on, the region's leases work without the other regions.

For that reason a retry of a grant must name the region of its first attempt, or it could create a second lease. The Go client does so, and its retry needs that region. Other clients of a cluster with several regions send the same
header `cutline-lease-region-bin` with every attempt, such as the `BatchResponse.region` of the first node. Without it, a grant with a request ID and without a lease ID is invalid.
