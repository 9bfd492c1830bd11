# Recovery by lineages

## The problem

Release 0.5 had six open losses and wrong answers that needed a forced recovery. An epoch is a counter, so recoveries that miss each other share one, and five orders ranked the copies of a cell.
A design review proposed five rules: fork IDs, sealing with a ban of stopped disks, one source rule, a new group for each recovered cell, and leases that end. [The checker](lineage-checker.md) came first.

## What was built

| Part | Design |
| --- | --- |
| Forks | Each `recover` of cells has a random ID. `directory.Fork` has it with the keys and `lost_after` of one cell. The source copies the forks of its keys into its state by one entry, so splits, merges and checkpoints carry them, also without a WAL. |
| One rule | `control/recovery/sources` is a pure function with scripts. It replaces `compareLogs`, `compareSources`, `compareAncestors`, `compareCheckpoints`, `isOlder` and the filters of checkpoints, for the root too. |
| Refusals | An unknown fork; a checkpoint that is later for only some keys; a source without history that another copy has. `--source` applies only to refused cells, so one name cannot cost another cell its writes. |
| The interval | It starts at the lowest `LostAfter` of the unknown forks, and of the recorded ones that the source lacks. The recovery records the unknown forks, so each causes one refusal. |
| The root | Two directories have diverged if each lacks the last recovery of the other. A pending recovery carries its ID, so its successor can list it as given up. A node of the earlier side stops, durably, until an operator decides. |
| A missed recovery of a cell | A recovered root can lack the fork of a cell whose former voters then serve again. The nodes of that fork used to fence them on their return. A node with such a replica now stops too, unless a later interval has its writes, or most former voters have replicas of the fork. So that it cannot act first, its messages are dropped until it has the new directory. |
| Leases | The leader refuses to renew a lease from before a lost interval. The announcements and the search for dropped ends are deleted. Their apply rules stay for old logs and for leaders of 0.5. |
| Mirrors | `haveOtherZonesReplied` is deleted. |
| Older history | A replica without a leader completes its copy. It used to wait for one more entry before its last checkpoint. |

A cluster that is not finalized records no forks, and `recover` does not finalize it. Its epochs count as forks without an ID, as stored ones do. A checkpoint of a higher epoch, or of the same one on a diverged disk of no member, causes a refusal,
but the interval is not extended there.

## What was not built, and why

The review expected about 3,500 lines to go, mostly by the first two rows. They did not go: see [Size](#size).

| Proposal | Reason |
| --- | --- |
| Ban the disks of `--stopped` | `recover --root` needs each silent node in `--stopped`, and loses no write. With a ban, each cell on those nodes would lose its majority for good, and need a lossy recovery that ends its leases and compacts its namespaces. Today it resumes. A ban also stops no majority that restarts alone, so the knowledge of returning nodes would stay. |
| Seal without a timeout or an undo | The pending record is already durable on each survivor before the decision. Without its timeout, an interrupted command would stop a cell whose majority returns. Sealing simplifies only together with new groups. |
| A recovered cell as a new group | It closes no loss once forks exist. It would delete the repeated splits, donors and lost merges, but changes the checker, the IDs in every response, and the start of each recovered cell. It could not be built and verified in the time that was left, and remains the way to the smaller code. |
| A new `ClusterID`, with both sides serving | A stale side that restarts by itself would answer clients for good, although it reaches the survivors. Release 0.5 promises the opposite, and tests it. Stopping one side needs the clocks only to choose which; no data depends on them. |
| A stored `RangeVersion` | The model lost writes with revisions, because its splits and merges take none. Real ones take a revision above both cells, already at the stage of a merge. Old checkpoints would have needed that fallback anyway. A child that is only inspected gets the time of its split. |
| A flag for "emptied" | An interval of all history starts at 1, and only an empty start at 0. That needs no format. |

## Costs

- Each lease of a recovered cell ends, also one that nobody has revoked.
- After a restart of all nodes without one zone, a mirrored cell with a replica there waits for `recover --root --stopped`. Waiting only for mirrors would keep that case available, but a voter can be a source too.
- A choice between two lineages makes the revisions since their fork unreadable, even if it keeps the running one. That includes the benign case of a fork that a recovered root has lost, until the leader of that cell reports it.
- A later recovery of the root on one stray node stops the whole other side when they meet. In 0.5 that side abandoned its disks.
- The nodes of a missed recovery of a cell also stop if its former voters are dead, or have no replica of it. They used to resume; now they must abandon their disks, and `--source` must name those.
- Each plan of cells takes one more round trip to the answering nodes, which lists their kept checkpoints. An unreadable one now blocks each recovery of cells, not only those without a replica.
- `Directory.Forks` grows by about 100 bytes for each recovered cell, and is never collected.

## Time

`tests/benchmarks recover`, with 200,000 keys in six cells and 2,000 requests/s, kills a region with the majority of the root. Six nodes and the load shared four cores of a busy machine. The versions alternated.

| Seconds from the loss until | 0.5 | This design |
| --- | --- | --- |
| The root is recovered | 5.7, 7.2, 7.3 | 6.9, 6.5, 6.6 |
| All cells accept writes | 10.8, 12.3, 12.9 | 12.0, 11.4, 11.4 |

## Size

Without tests and generated code, the change adds about 1,500 lines and removes about 950. The page on recovery has 3,400 words instead of 3,980, and the runbook of a lost region five steps and 227 words instead of eight and 465.

## New seeds

| Test | Seeds | Result |
| --- | --- | --- |
| `TestRandomDisasters` | 2000 to 2499 | 496 pass. They ran before the narrower stop of missed recoveries of cells, the reason of a refused renewal and `Cell.LayoutRevision`. |
| `TestRandomMissedRecoveries` | 10 to 49 | 39 passed at first, and seed 32 after its fix. |
| `TestRandomDisastersBesideAbandonedDisks` | 10 to 49 | 39 passed at first, and seed 33 after the fix of the checker. |

| Failed seed | Finding |
| --- | --- |
| 2359 | [Half of a transaction](bugs/recovered-root-divides-transaction-at-lost-split.md) in a cut of a recovered root. It is fixed. |
| 2014, 2251 | The checker [exceeded its search limit](bugs/unknown-creations-exceed-search-limit.md) on a contended lock. It is fixed, and both histories pass. |
| 2127 | The only voter of a recovered cell [started at a wrong wall time](bugs/isolated-sole-voter-starts-at-wrong-wall-time.md), as in release 0.5. It is fixed, except for the only voter of the root. |

Of the 40 reproductions of earlier bugs of recovery, 35 pass on real processes. Four need `etcdctl` and did not run, and one renews a recovered lease.

## Still open

- After `CONFIRM_ABANDON`, the writes of the earlier side are in no lost interval if their cell has kept its majority on the later one. The node has reported their time, and keeps them for `inspect`.
- A source gets the older history only from a replica of its own group whose checkpoint it can follow, and not across a merge. Otherwise the operator chooses between that history and the last writes.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| One more round trip changes no outcome. | `TestConfirmedCopiesDoNotOpenSupersededRoot` failed in all six seeds. Each waiting copy sent a barrier to the root twice a second, which fails a recovery that was prepared before it, and the new delay locked the two in phase. Now only the copy that recovers sends one. |
| The loss entry can carry the lower start of the interval. | The repeated writes would then see other intervals than in their own epoch, which had undone [an earlier fix](bugs/superseded-source-hides-lost-writes.md). The fork entry follows them instead. This was caught by reading. |
| A fenced checkpoint can be ranked by its log. | It has raised its own term to apply its tail. It counts only if no replica of its lineage runs. This was caught by reading. |
| A missed recovery of a cell is only another restart of lost nodes. | It also hit mirrored cells, after an operator had followed the runbook twice. A new scenario showed the former voters being fenced 3 s after the return. |
| A node that has missed both recoveries can follow either. | In seed 32 of the new `TestRandomMissedRecoveries`, it had a reply from the side with the higher epoch, and adopted the other. Its mirrored cells waited for that version for good. It now repeats its queries. |
| The checker knows the writes behind a kept checkpoint from its rows. | In seed 33 of the new `TestRandomDisastersBesideAbandonedDisks`, it took the writes of an absent row for lost. The source's history has that row at its committed revision, so its tail had deleted it. The checker now reads those rows too. |
| Only holders renew leases. | `restore` renews a lease that an earlier restore has granted, and would have aborted at a recovered one. The refusal now has a reason, and the restore goes on. |
| Each missed recovery of a cell needs an operator. | The first version stopped six of nine nodes in the reproduction of [an earlier bug](bugs/root-recovery-forgets-lost-intervals-of-cells.md), where the cell had moved back to its former voters. No test in the project had that case. |
