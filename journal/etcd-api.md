# The etcd API

The problem: etcd clients assume one revision counter, and send one unary gRPC call per operation. Cutline has a revision per cell,
and gets its speed from batched streams.

## Revisions

This was the first design. Its headers went backwards across cells; [Header revisions](etcd-header-revisions.md) has the correction.

| Request | Header revision |
| --- | --- |
| A key, or a range that one cell returns in one page | That cell's revision, from one linearizable read. |
| Any other range | The highest revision of its cells, read linearizably. The range is then read as of it, which advances the other cells and so closes it. |

The node's current time would save the first round, but a cell may be up to a second ahead of it, and the range would then miss an
acknowledged write. The latest cut needs the root, and is not one revision.

A range of 2,048 rows in 10 idle cells took 43 ms, because a scan advances three cells at a time. Advancing all of them first gave 19 ms.

etcd clients cannot send `after_revision`, so each node sends the highest revision that it has returned to any of them.

A progress request is answered per watch. etcd's single response for the whole stream sets the resume point of every watch, so it has
to be at or above each watch's last event and at or below each one's closed revision. Watches of different cells need not have such a
revision.

## Compatibility

Reading etcd's source gave the rules that its API documentation omits: nested comparisons see the state before the transaction, a
comparison of values fails for an absent key, `count` ignores filters, and overlapping deletes are allowed. A differential test against
etcd 3.7.4 then passed at once. Against 3.4.16 it failed on the order of ties in a sort, which etcd does not define; for old servers it
now sorts only by key.

## Throughput

Three nodes of 4 cores, 24 connections, 3,072 or 4,096 calls in flight, thousands of operations/s, one run each. Only figures of one
series are comparable: the same binary gave 345 in series 2 and 224 in series 3, and the cause was not found.

| Series | Variant | read-mostly | write-only |
| --- | --- | --- | --- |
| 1 | A goroutine and a gateway batch per call | 184 | 160 |
| 1 | Calls that are runnable together share a batch (one `Gosched`) | 185 | |
| 1 | That, and 1,024 reused goroutines | 217 | 197 |
| 2 | Reused goroutines only | 246 | |
| 2 | Reused goroutines; batches wait 0.5 ms after one of 8 or more; reads do not select on the shared stop channel | 345 | |
| 2 | The same with 12 and 6 connections | 291, 295 | |
| 3 | The same binary again | 224 | |
| 3 | Batches wait 0.5 ms above 8,000 calls/s per core (kept) | 204 | |
| 3 | That, without the stop channel | 213 | |
| 4 | The kept variant, two runs | 258, 259 | 218, 195 |
| 4 | Alternating with it: no waiting | 259, 236 | 191, 190 |

- Stack growth was 12% of the first profile, which is what reused goroutines remove.
- Yielding gained nothing, so the batches were not forming by themselves.
- Commit 3e7d44c waited only with 256 calls in progress. That reached 211 and 196 in a series of its own. Reads end so soon that the
  count probably stayed lower, so 7b7a4d3 uses the rate, as the event loops do.
- Waiting gains 6% on average in series 4, far less than series 2 had suggested.
- The stop channel stays: its 5% is within the noise, and it lets a stopping node refuse reads at once.

The target of 3 times etcd is missed; [the last section](#rates-before-the-surveys) has the figures. The profile is flat. Per call,
gRPC decodes headers, creates a stream, a context and a timer, and switches goroutines several times. Cutline's handler is 15% of the
samples, and its executors 11%.

Not built: an HTTP/2 server for `Range` and `Put` that feeds the pollers without a goroutine per call. It would have to share each
connection with gRPC, including HPACK state, flow control and the last stream ID of `GOAWAY`, where a mistake repeats a write. The client
takes about 65 µs per call, so even a free server would end near 300 on this machine, about 3.4 times etcd for read-mostly.

## Rates before the surveys

These precede the [surveys of clocks](bugs/etcd-header-omits-write-to-other-cell.md) and the limit of transactions per cell, so later versions are slower. The machine had 32 cores.
`clientv3` ran against Cutline at 7b7a4d3 and against etcd 3.7, alternately, with three nodes of four cores. Reads did not yet advance their cell.

```sh
for store in cutline-etcd-api etcd; do
	comparison/run.sh $store workloads/read-mostly.json --keys 20000 --warmup 1 --duration 3 --in-flight 3072 --connections 24
done
```

| Thousands of operations/s | Cutline | etcd | Worst ratio of a pair | Target |
| --- | --- | --- | --- | --- |
| `read-mostly.json` | 206, **204**, 209 | 87, 89, **87** | 2.3 | 3 (missed) |
| `write-only.json` | 154, **152**, 175 | 61, **58**, 69 | 2.5 | 3 (missed) |

The limit is gRPC's cost of one HTTP/2 stream per operation: about 50 µs of server CPU per call, of which Cutline's own code takes about
a quarter. The generator needs about 65 µs per call, so its 20 cores would end near 300,000. One etcd run failed 1,237 puts.
At ed0d89d, `write-only.json` reached 221, **219** and 225 without a run of etcd in between. Commit 7b7a4d3 reached 218 and 195 in that way, so compare only runs that alternate.

One caller's range in one cell took 0.6 ms, one of 2,048 rows in 10 cells 19 ms, and creating a watch 9 ms (`make bench-txn`).

One kube-apiserver 1.34.3 reached these rates per second at ce75acb, with three members of each store and no CPU limits. The command is
`go test -C comparison -v -run KubernetesRates . -kubernetes-rates`.

| Request | etcd 3.4.16 | Cutline |
| --- | --- | --- |
| Create a ConfigMap, 1 client | 348; 359 | 363; 354 |
| Create a ConfigMap, 64 clients | 6,643; 6,712 | 9,661; 10,153 |
| Create an Event, 64 clients | 6,249; 6,340 | 8,183; 8,123 |
| List 500 unchanged ConfigMaps, 64 clients | 1,372; 1,508 | 614; 615 |

## The exact behaviour of namespaces, locks, compaction and each call

| Selection | Error, which has no effect |
| --- | --- |
| An unknown namespace, or one that is being deleted | `NOT_FOUND`. A call never falls back to a default. |
| The label `cutline-ns` in another position or form, an invalid header, or two different names | `INVALID_ARGUMENT`. clientv3 3.5.0 sends such a form for every host name; upgrade it, or use a default. |
| A conversion or an import that has not ended, or no namespace `default` | `FAILED_PRECONDITION`, with the command to run |
| Any of these names, on a node that cannot ask a majority of the root, or that has only just learned of a new namespace with the name | `UNAVAILABLE` |

Under TLS, a caller gets `ErrPermissionDenied` in place of `NOT_FOUND` and `FAILED_PRECONDITION` unless it may read that namespace. For an unknown name other than its default, it must be able to read all of `~cutline/etcd/`.

A [backup](../docs/bulk.md#backup) holds the namespaces within its range, and a restore into a new cluster stores them. After `recover --allow-empty`, the namespaces of an emptied cell refuse all calls
as `FailedPrecondition`, and `list` shows them as `loading`. `restore --prefix` then loads their keys and leases from a backup, and opens them; the leases start with the first etcd call. Without a backup, delete and create them.
Until then, a new backup omits them and says so. A restore first removes the keys that an interrupted one has loaded.

`list` shows rows whose namespace has no record as `unnamed`. That follows a `recover --root` that no node with the record has survived, or the restore of a snapshot from before a deletion.
`namespace create NAME --adopt PREFIX` gives them a name, after which they can be used or deleted. A node that [returns](../docs/recovery.md#nodes-that-return) with a lost record restores it, as `lost-ID` if its name has been taken.

The conversion copies a snapshot from the start of the command, into the region of the prefix. Keys keep their names, values, revisions, versions and lease IDs. Leases keep their remaining time, and a key with a TTL gets a lease with its deadline.
Leases without a key in the prefix are not copied. Earlier revisions are compacted, so watchers list once more. The native keys stay, and no longer follow etcd writes; remove them with `delete --prefix`.

If the converted keys have mirrors, voter regions, a replica count or a retention that the namespace would lack, its prefix gets a rule with those, and the command waits for the replicas.
Of several rules within the prefix, it takes all regions and the longest retention. Pin schedules and `backup --prefix` do not follow the keys, so give them the prefix of the namespace.

The namespace opens after the last key. Repeating an interrupted command continues with the same snapshot. If that has expired, the keys exceed the quota, a key exceeds the [limits](../docs/etcd.md#compatibility), or a `recover` has returned its cell to a state before the opening, it stays closed: delete the namespace and convert again.

- `Lock` returns the key `NAME/LEASE.acquisition-RANDOM`, so a delayed `Unlock` of that key releases no later acquisition. An `Unlock` of `NAME/LEASE` releases any acquisition of that lease.
- A `Lock` or `Campaign` that fails or is canceled deletes its key while an earlier key exists. Otherwise a retry may already own the lock, so only a `Lock` deletes a key that it has created and no call has returned.
  A repeated `Lock` therefore raises the version of that key to 2, which takes a revision. After a failure, repeat the call with the same lease, or revoke that lease.
  An error [without effect](../docs/etcd.md#compatibility) leaves the key of an earlier call, and none of its own. A waiter whose grant is revoked fails within 1 s.
- A `Campaign` whose lease ends during its wait fails.
- No call renews its lease.

As in etcd, the calls of a service with one name and lease share one key until it is released, and a call that has timed out can still take effect:

- **Repeat a failed `Unlock` or `Resign` until it succeeds, or revoke the lease.** Until then, a further `Lock` or `Campaign` continues the same acquisition, which the delayed call can still end.
- A repeated `Lock` or `Campaign` fails with `session is expired` if the earlier attempt deletes their key. Repeat it again: it fails with `ErrLeaseNotFound` if the lease has ended.

A `DeleteRange`, a `Txn` or the end of a lease takes one revision, however many keys it deletes. Above 10,000 keys or 32 MiB it is applied in steps, so that it stops no
other cell. Meanwhile etcd reads return the state before it, leases are renewed, and other writes of the namespace wait. The leader of the cell completes it if its client or its node fails.

In cuts, feeds and backups, all steps have the revision of the first. Until the last, the rows of the namespace are [in doubt](../docs/horizon.md#keys-in-doubt): native reads that need them wait, and a get or a list is refused at its timeout.
While the steps make progress, a refused scan or feed has the reason `ETCD_DELETION_RUNNING`. The Go client and the CLI then keep waiting beyond their timeout, so scans, backups and feeds complete.

| Item | Rule |
| --- | --- |
| Quota | It counts the current values, about 250 bytes and twice the length of each key, and 256 bytes for each lease. A request that would grow the namespace beyond it fails with `ErrNoSpace`. Deletes, renewals, and puts and transactions that add no data go on, and there is no alarm to disarm. |
| `Compact` | Reads and watches below its revision fail at once. Its memory is freed in the background. With `physical`, the response waits for all but the last 10 s. |
| Automatic compaction | The oldest revisions are compacted while the keys and the history together exceed the quota. Writes also compact those that are over an hour old. A node above 80% of its `--memory-budget` compacts its largest histories too, until they together take 1/16 of that budget. |
| Full disks | While the cell has no majority with disk space, a deletion or the end of a lease keeps no value above 256 bytes. Earlier revisions are then compacted, its events lack `prev_kv`, and reads of those values wait for its last step. Its own response gets them from the native history, at about 1,000 keys a second. |
| The current revision | Its events, with the values that it has replaced or deleted, stay after a `Compact`. An automatic compaction reduces them to 4 MiB, and a watch from that revision then fails. |
| The last 10 s | They are never freed, so a compaction fails no current watch. A running read continues from the native history, within the [retention](../docs/retention.md) of its prefix. A busy namespace can exceed its quota by that much history. |

| Call | Supported | Differences |
| --- | --- | --- |
| `Range` | All options | `count` reads no rows, unless more than about 16,000 changes follow the revision of the request. Ties of a sort are in key order. `keys_only` includes the lease, which etcd 3.7 omits. A response has at most 256 MiB. Beyond that, one with a `limit` in key order ends early, so continue while `more` is set; any other fails. |
| `RangeStream` | As `Range`, in key order | No limit on the size. |
| `Put`, `DeleteRange`, `Txn` | All options, within etcd's default limits of 1.5 MiB and 128 operations | A key has at most 3,968 bytes (`ErrRequestTooLarge`). If the rows that a write returns exceed 256 MiB, or cannot be read, it takes effect and fails with `ErrTimeout`. A `Txn` has at most 10,000 operations in all its branches and nested transactions (`ErrTooManyOps`). Its comparisons of ranges visit at most 100,000 keys, and each 4 KiB of a compared value count as a further key (`ErrRequestTooLarge`). A put with `ignore_value` or `ignore_lease` of a key that its `Txn` has deleted fails with `ErrKeyNotFound`. |
| `Compact` | Yes | See [above](../docs/etcd.md#quota-and-compaction). It needs the `write` grant. |
| `Watch` | All options, cancellation and progress | A response can hold several revisions once its stream is over 32 events behind. `progress_notify` reports every 5 s. Without `fragment`, a revision with more than 256 MiB of events ends the stream as `RESOURCE_EXHAUSTED`. A stream that is not read for 5 s ends as `UNAVAILABLE`, and clients resume it. A missing grant or namespace ends the whole stream. A node has at most 1,048,576 watches, of which each also counts one for each 512 bytes of its bounds. Beyond that or the share of its principal, a new one is canceled with the text of `ErrTooManyRequests`. |
| `Lease` | Grant, revoke, keep-alive, time to live and list | An election or a restart does not renew leases, but [outages do not count](../docs/leases.md#expiry). A TTL is raised to 2 s. A list of over 16,384 leases reads the native history, so its node needs a valid clock. The leases of a namespace are separate from the native ones, and are no [fences](../docs/leases.md#locks-and-elections). |
| `v3lock`, `v3election` | All calls | See [above](../docs/etcd.md#locks-and-elections). The package `concurrency`, `etcdctl lock` and `elect` work too. |
| `Status` | `version` (3.7.0), `leader`, `dbSize`, `dbSizeQuota` | `leader` is the first member, `dbSize` the size of the keys and the history, the term 1 and the indexes 0. It needs the cell. |
| `MemberList` | The nodes of the regions in which its voters are now | A client that has selected its namespace by host name gets that host for every member, so that `AutoSyncInterval` cannot move it to another namespace. |
| `Alarm` | Listing | Each node that lacks memory or disk space has a `NOSPACE` alarm, until it has space again. A put fails with `ErrNoSpace` only if its cell needs such a node. |
| `Auth`; membership changes; `Snapshot`, `Defragment`, `Hash`, `MoveLeader`, `Downgrade` | No: `UNIMPLEMENTED` | Use Cutline's own commands for grants, nodes and backups. |

While the node reaches neither a majority nor the leader of the cell, a call fails within about 4 s with `ErrNoLeader`, or with `ErrTimeout` if its write was sent. clientv3 then repeats a read on its next endpoint.
With `WithRequireLeader`, a new call fails at once. A watch or keep-alive stream
of such a node ends with that error within about 6 s, or as `UNAVAILABLE` for other clients, which resume it elsewhere.

A node that is starting or has not joined refuses each call without effect. clientv3 gets `there is no connection available`, after which it repeats even a write on its next endpoint.
Such a node, and one that stops or is being decommissioned, ends streams as `UNAVAILABLE` even with `WithRequireLeader`.

The responses that a node collects from several pages have 512 MiB together. Of those and of the watches, a principal may use seven eighths of what the others leave, or half if it has a rate limit. A further call fails with `ErrTooManyRequests`.
