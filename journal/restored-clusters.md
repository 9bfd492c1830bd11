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
