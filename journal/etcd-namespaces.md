# etcd namespaces

## Problem

The etcd API kept one order across all cells, by surveying clocks. Headers were out of order when a clock moved, a lease's keys went at several
revisions, and a call took two round trips to the furthest region: 166 ms in three regions, against 1 ms for etcd. 100 of 123 Kubernetes storage
tests passed. An experiment without surveys on one cell passed 110, because the other tests need revisions that count from 1 and a real `Compact`.

## Where the history lives

A namespace needs dense revisions, reads at them, watches from them, and a compaction floor. These options were compared by reasoning; only the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| The cell's history files, with an index from dense revisions to those of the cell | One row for each put, and no history in memory | Records, tombstones, backups and feeds all need a second revision. Apply cannot read files, so a `Txn` could not mix a past read with a write. Retention would compact an idle namespace. Files are sorted by key, so each page of a lagging watch is a pass over its range. The index needs a row for each revision, or a search of the history. |
| Metadata in a header of each value | One row less | Native reads would return that header. |
| **Versions, events and leases as ordinary rows under the prefix** | Every answer is a function of the live table, so it is tested against etcd itself. No stored format changes, and copies, mirrors, cuts and backups carry it. | A put writes four or five rows. History takes memory, as in etcd. A replaced value is written to disk a second time. |

The first run of the differential test against etcd 3.7.4, with exact revisions, found no difference.

## Decisions within it

- **No revision has a second meaning**, without a step in `recover` or `restore`. A dense revision never exceeds the revision of its cell. The state row shows by itself
  that it was restored (it has a source revision) or precedes a lost interval, and the next write then jumps to the revision of the cell. With that check disabled, 1 of 8 seeds of
  `TestDisastersAmongChanges` had two states at revision 4.
- **Large responses of writes are not stored.** A cell keeps each result for retries, and native transactions need cost limits and repeated proposals for that. Here a result has at most
  8 KiB of rows, and the node reads the rest at the position of the operation within its revision. Events are kept for 10 s whatever the floor, so those reads do not race with a compaction.
- **History is compacted automatically** at the quota, or after an hour. etcd instead fills its quota and raises an alarm. Earlier releases compacted by retention, so their clients may never call `Compact`.
- **One reader for each namespace and node** serves all current watches. It skips what it cannot queue, and a stream then reads the gap once for all its lagging watches.
- **A large deletion runs in steps at one revision.** The first version used one apply, as etcd does, but here that stops the other cells of the loop. The revision rises only in the last
  step, so the existing reads of earlier versions hide the steps. Native reads [wait for the last step](bugs/cuts-hold-half-of-etcd-transaction.md).

## Speed

The goal was 2.5 times etcd's rate of writes. The result is 1.4 times (docs/performance.md), whereas the experiment with one row for each put had 1.7 to 2.0 times. On a busy machine
the apply of a put took 14 µs, of which 4.5 µs were the ordered inserts of the event and of the replaced version, 2.3 µs the decoding of etcd's message, and 1.3 µs the other three rows. None of
those was optimized. A first comparison was discarded, because the machine's host withheld its CPUs in five of six runs, and the rates of both stores fell to a third.

## Failures

- After the deletion of 260 values of 1 MiB, the next put was refused: the deletion had copied them into the history, above the limit of unflushed data. etcd clients do not retry a write, so the node now does, for up to 5 s.
- A search for purgeable events in every write took 28% of the apply. Writes now purge once per 32 KiB of history.
- etcd accepts a put beside a deletion without an end, and so changes a key twice in one revision. The history of a cell holds one version for each revision, so such a transaction records only the last.

## The exact effects of the commands

| Command | Effect |
| --- | --- |
| `namespace create NAME [--region R] [--quota SIZE]` | Returns once the namespace is usable. The defaults are the region of the node that answers, and 2 GiB. Exits 4 if the name exists. A name has 1 to 63 lowercase letters, digits and inner hyphens. |
| `namespace create NAME --from-prefix P` | [Converts native keys](../docs/etcd.md#converting-a-prefix). |
| `namespace create NAME --from-etcd ENDPOINTS` | [Imports a running etcd](../docs/etcd.md#importing-from-etcd). |
| `namespace list` | Shows the region, state, revision, size, quota and native prefix of each namespace that the caller may read. A cell that does not answer within 3 s has no revision and size. |
| `namespace delete NAME` | Closes the namespace, destroys its keys, and removes it and its grants. Repeat it after an interruption. A later namespace of that name starts [above its revisions](../docs/etcd.md#revisions). The rows stay readable in snapshots for their retention. |
| `namespace default set PRINCIPAL NAME`, `delete PRINCIPAL`, `list` | Manage the default namespace of a principal. It outlasts a deletion of that namespace, so that its clients reach no other store. |

These commands need a majority of the root, and changes `admin` on all keys. A cluster holds at most 16,384 namespaces.

On an isolated node, `Lock`, `Campaign` and `Observe` keep waiting, as in etcd. With `WithRequireLeader` they fail within about 6 s.

After a [recovery](../docs/recovery.md) of its cell, a restore, a conversion or an import, the revision jumps to the time in Unix microseconds, and all earlier
revisions are compacted. A new namespace starts in the same way if a deleted one may have had its name: the cluster remembers the names of 255 deletions, and none of release 0.4. Keys keep their own revisions. A watch therefore ends with `ErrCompacted`, Kubernetes lists again, and no revision gets a second meaning.
