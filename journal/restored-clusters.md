# A restore creates its cluster

**Problem.** A restore wrote into a cluster that already served clients, and tried to expire that cluster's earlier times first. Six known issues remained after
several rounds of fixes: cuts of the source had another meaning, a pin or a cut-off node kept times valid, an etcd watch outran the expiry, and a paused `--resume`
expired the history of a finished restore. All have one cause: the target had clients, history and promises of its own while it was edited.

**Decision.** `init --for-restore` creates a cluster whose first directory marks it as restoring. Every node has that mark from its first start, so nothing has to reach
a node in time: one that misses the completion only keeps refusing. One root entry ends the restore, and sets the first valid time and cut.

| Step | Effect in the root |
| --- | --- |
| Begin | Records the checksum of the manifest and a random attempt, which replaces the previous one |
| Renew, every 2 s | Nodes accept the requests that name the attempt for 10 s more |
| Finish | Once the watermark is above the last row, the backup and the requests of replaced attempts: the watermark becomes the first valid time, the latest cut is repeated under the first valid number, and pins of earlier times are removed |

The first valid time is the watermark and not the time of the entry. An idle cell can be a second behind, and a watch from the revision of its first read would be expired.
Root replicas serve no cut while their own state is restoring, because an open node may ask one that lags.

**Cost.** The restore sends its rows over the gRPC stream, because plain frames have no header for the attempt, and then waits for the watermark, which an idle cell holds back for up to 1 s.
One million rows of 162 bytes into three nodes, all on three cores of a busy machine, alternately: 3.95, 4.39 and 4.13 s with 14cca3b, and 5.59, 5.11 and 4.46 s with this design. The two causes were not measured separately.

## Replaced attempts

A restore stores a row if its key is absent. A late write of an interrupted attempt would therefore undo a client's delete.

| Option | Result |
| --- | --- |
| Nodes refuse attempts once they know of the completion | Not sufficient: a paused node resumes with buffered requests and an old directory. |
| All nodes confirm the replacement | A dead node blocks the restore, as it did before, and forwarded requests are still in flight. |
| Each cell stores the attempt | Exact and without a wait, but it needs a command, cell state and a rule for splits, for a rare case. |
| **An attempt expires, and the completion waits for its last deadline** | Chosen. 10 s of validity, 60 s of request lifetime and 4 s of clock offset give 74 s. Only a resumed restore waits, concurrently with its rows. |

## Cut numbers

| Option | Result |
| --- | --- |
| Continue after the cut of the backup | The source has published later cuts. Two restores of one backup share numbers. |
| A time-derived multiple of the 10^12 numbers of an epoch | JSON keeps integers up to 2^53, which leaves 9,007 values. |
| **The time in microseconds, plus an offset** | Chosen. A cluster publishes at most 200 cuts a second, so it never reaches the start of a later one. |

A recovery of the root adds 10^12. The manifest therefore records by how much the numbers of the source exceed its time, and the target adds that and 16 epochs.
Numbers stay below 2^53 for about 450 generations of restores. Two clusters from one backup are unordered once the root of one is recovered. Their numbers then collide only if the second
was restored a multiple of 11.6 days after the first, within 200 µs for each second that either runs; otherwise each refuses the numbers of the other as expired or far in the future.

## Leases and authors

A lease gets the TTL that it had left in the snapshot, counted from the end of the restore. Its absolute deadline would have ended nearly every lease before a holder could
reach the cluster. The restore renews a lease by that remainder, and such a renewal never lowers a deadline. Granting the whole TTL and shortening it at the end was rejected:
a holder that renews in between would lose time that it was promised.

`restored_by` is a field of the stored version, which costs 4 bytes of memory for each restored row under TLS. The cell takes it from the principal of the command, so a client cannot forge it.
Two command types select that apply rule, and the earlier types replay unchanged.

## What remains

A revision that the source writes after the completion is also a valid time of the new cluster, and the two requests are identical. Only revisions that name their cluster could tell them apart.
Rows imported into a live cluster do not make it the successor of their source, so its times and cuts keep their own meaning.

## The exact rules of a restore

A restore verifies every file of the chain, and the digest of the resulting rows, before its first write; a damaged or incomplete backup exits 2. Rows commit at new revisions, above all of the
backup, so no published cut changes. Each keeps the revision at which its value was first written as `source_revision`, until its next write.
`create_revision` follows the target cluster, and a new key keeps its `version`. If an administrator of all keys restores a row, it keeps its writer.
[`history` and the feeds](../docs/feeds.md) name the principal that restored it as `restored_by`.

| | `restore DIRECTORY` | `restore DIRECTORY --prefix PREFIX` |
| --- | --- | --- |
| Target | A [new cluster](../docs/bulk.md#restoring-a-cluster) of any size. The backup of a prefix can also go into a live cluster that holds no key in its range, or with `--resume`; otherwise the command exits 4. | A live cluster. The prefix may be empty. |
| A key that exists | | Is kept, and counted in `skipped_count`. `--overwrite` replaces it. |
| A key that the backup lacks | | Is kept |
| Rules | Regions, voter regions, replica counts other than that of the empty prefix, mirrors, retentions and key groups are set first, where the target's rule does not set them; the defaults of `init` count as not set. In a new cluster, a prefix `REGION/` inherits its voters if it did in the source, unless the backup has no key there and does not name that region. A live cluster gets the quotas after the rows, and no retention below its current one; a message names each. A default window that exceeds the target's becomes a rule. Rules that enclose the backup's prefix are narrowed to it. A region that the target spells with other case or white space gets the target's spelling, and one without nodes is left out, each with a message. `--skip-rules` omits all. | Unchanged |
| Grants, rate limits and pin schedules | Those that the target lacks are added, except a grant that a wider one of its principal covers, and the limit of a principal with grants outside the backup. The command names each grant that it adds to a live cluster. `--skip-settings` omits them and the rules. | Unchanged |
| etcd namespaces | A new cluster gets those whose rows are all in the backup, with their prefixes, even with `--skip-settings`. The defaults of principals follow the grants. | A namespace that [`recover --allow-empty`](../docs/recovery.md) has emptied gets its keys and leases, and opens. That needs `admin` on all keys. The rows of others are omitted, and counted in `omitted_count`. |

Rows whose deadline has passed are skipped, and counted in `expired_count`. One that expires in flight replaces no key either. A lease gets the part of its TTL that was left in the snapshot, but at least 1 s, from the end of the restore.
For a lease of an etcd namespace, that time starts with the first etcd call in the namespace. Until then such a namespace keeps its history, needs two voters to serve that call after a recovery, and `namespace list` shows the revision of the backup. Unless all nodes of a new cluster have release 0.5, that time already runs during the restore. A new cluster also gets the leases without keys, which a backup of all keys has.

In the following cases a restore finishes, names what differs from the
backup, and exits 1 (`bulk.ErrInexactRestore`). `omitted_count` counts the rows that it did not store.

| Cause | What to do |
| --- | --- |
| A lease belongs to another principal, or a pin schedule needs a grant | Repeat the restore as an administrator. |
| The region or the mirrors of a rule need a split that [your grants](../docs/security.md) do not permit | Let an administrator of all keys set them. |
| The cluster has too few zones for the voter regions or the replica count of a rule | Add nodes, and set them by hand. |
| The cluster lacks a region of a rule, and you have no `read` grant for all keys, which lists the regions | Set the rule's region and mirrors by hand. |
| A region has too few zones for the replica count that its rule inherits | Nothing; the rule gets three replicas. |
| A backup of release 0.4 holds a part of a [large deletion](../docs/etcd.md#large-deletions) in an emptied namespace | Restore another backup. The namespace stays closed. |
| A backup of release 0.4 has no row of an emptied namespace | Restore an earlier backup, or delete and create a namespace that was never used. It stays closed. |
| A lease of an etcd namespace has expired, and not all nodes of the new cluster have release 0.5 | Restore into a cluster of that release. |
| A lease ended during the restore | Repeat the restore with `--prefix`. |
| With `--overwrite`, the key of a leased row has another lease now | Revoke that lease first, or keep the key. |
| The backup lacks the TTL or the owner of a lease | Have its holder write the keys again. The lease gets one hour if its TTL is unknown. |
| A key from release 0.1 has the [form of a lease](../docs/leases.md#storage-backups-and-limits), and a lease has its ID | Revoke that lease, and repeat the restore. |
| A pin schedule has no IANA time zone, one of other keys has its name, or a rule exceeds a backup's range that is no prefix | Create it by hand. |
| A `version` exceeds 2^62 | Nothing; the row gets that version. |

To complete an interrupted restore, repeat it with `--resume`. It takes only the same backup, and replaces an attempt that still runs. The cluster opens no earlier than
74 s after the last contact of the replaced attempt, because its requests can take effect for that long. Once the cluster is open, `--resume` changes nothing, and exits 1 if the restore was inexact, and otherwise 0.
