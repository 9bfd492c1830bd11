# Records, selection and conversion of etcd namespaces

A hosting provider needs thousands of etcd stores in one cluster. Each needs a name, a way for an unmodified client to reach it, and a
life cycle that no failure turns into a silently empty store: Kubernetes takes an empty store for a new cluster, and deletes the workloads.

## Where the records are

| Option | Result |
| --- | --- |
| Rows in a cell | Every call of every region would depend on that cell, or on a cache with its own invalidation. |
| One placement rule each | A cluster has at most 1,024 rules, and each node resolves them linearly. |
| A sorted list in the directory (chosen) | A lookup is a binary search in memory, and works without the root. |

An update of the directory carries only the added record, under 200 bytes beside 2,000 others. A removal sends the whole list, which needs no
per-name tombstones in the index. With three nodes on three shared cores, the last 200 of 2,000 sequential creations took a median of 15 ms,
and the slowest of all 285 ms (one run). That includes the save of the directory on each node of the home region.

The region in a prefix is only a label. A restore into other regions keeps the keys, grants and digests of a backup, and rules decide the placement.
A new namespace whose label has been moved elsewhere gets the label `REGION~2`.

## Selection

clientv3 3.7.4 gives each endpoint as the `ServerName` of its address, and gRPC sends that as `:authority`, with or without TLS. So each endpoint can name the namespace.

- The first label alone (`acme.etcd.example.com`) cannot be told from the name of a node, so a deleted namespace would fall back to the default.
- `NAME.ns.HOST` collides with Kubernetes service names such as `n1.ns.svc`.
- `NAME.cutline-ns.HOST` (chosen) is unambiguous, and one wildcard in a certificate covers all namespaces.

clientv3 retries a watch for ever only after `UNAVAILABLE` and `INTERNAL`, so an unknown name is `NOT_FOUND`. etcd has no error of its own for that.

## A recovery of the root

The recovered root continues the newest directory of any survivor, so `create` waits for the nodes of the home region, and `delete` for all reachable ones.
A node that returns later reports what is still missing. A record that the root lacks was either lost or deleted. Two designs told these apart:

- Intervals of lost versions, with a version in each record. A namespace that was created and deleted between the source's committed version and the newest survivor returned as an empty store.
- The IDs of the last 256 removals (chosen). A report that is older than the oldest of them restores nothing, and `list` then shows the rows as unnamed.

Both were compared on paper only.

## Conversion

The client scans and the cell loads, so the conversion reuses the pins and the resumption of scans. The first design took a new snapshot in each attempt. A key that was deleted between two
attempts then stayed in the namespace, and two concurrent attempts mixed their snapshots. The record now holds the time of the snapshot, so all attempts send identical rows.

A backup has the rows of a snapshot and the records of a later moment. It names a converted namespace only if its snapshot includes the end of the load.

## What the namespaces replace

The surveys of all clocks, the bounds of each peer's clock, the revision slots with their queues and loans, and the pages that only counted rows are gone. Three parts stay for 14cca3b:

- Its root replicas assign a class and a rank at each split, so the others do the same until the cluster enables namespaces.
- Its gateways trust a fencing token without a key by the class of its revision, so leaders keep classes for leased puts until then.
- Its etcd API omits the writes of a node that answers no survey, so nodes still answer. Its etcd transactions need a slot, and are refused instead.

An advance to a future time used to pass if a measured peer was that far ahead. It now waits for the clock of the node, which costs a reader the offset between the two clocks.
