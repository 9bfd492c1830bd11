# A checker for diverged histories

## The problem

Four of the README's losses need a forced recovery, and each of four attempts to fix the choice of a source left another loss. No check could have told:

- The simulation had one reference log for each epoch. It skipped every entry, membership and report of an earlier epoch.
- Two recoveries that miss each other get the same epoch, so their tests set `hasRepeatedEpochs`, which turned off the checks of entries, memberships, terms and reports.
- Package `checker` sees only what clients saw, and believes the reported intervals. A source that is needlessly old passes, because its interval is true.
- `tests/promisecheck` never recovered the root, and ran no etcd client with `-recover`.

Recovery is to be rebuilt on fork IDs. The checker comes first, and must not read the epochs that the change removes.

## How a replica gets its lineage

| Option | Verdict |
| --- | --- |
| The epoch, or later the fork ID | Not built. The checker would repeat the product's mistake, and would change together with it. |
| The log that matches the entry | Not built. Diverged logs have equal terms and indexes, and an entry that extends a log matches none. Mixing would look like a change of lineage. |
| Provenance: follow each disk through copies, restarts and rollbacks | Not built. It needs a hook in each path that installs state, and the product change rewrites those. |
| **The membership, as an opaque value** | Kept. It is replicated state, so checkpoints and rollbacks carry it. A map from its encoding gives the log. It needs no new hook. |

A fork is a membership entry in a term that nobody has led in that log. The lineage whose recovery was decided last prevails. `lineages.go` has the rules.

Lineages are compared by the writes of each key, not by log entries, because splits, merges, donors and kept checkpoints move keys between groups. The redesign makes each recovered cell a new group, which that comparison does not notice.
A kept checkpoint has no log, so its rows are matched with the writes of all lineages. That is lenient for an absent key, which any deletion explains.

`invariants.checkEntry` and the comparisons take about 5.5% of the CPU profile of one seed of `TestRandomDisasters`, of which the reference cells had about 2% before.

## Wrong guesses

Each of these failed existing tests, and was a mistake of the checker unless noted.

| Guess | What happens |
| --- | --- |
| A source that repeats a split creates the child. | If the child has its own source or a majority, the split only drops keys. Only a child that a root has recorded as recovered is a lineage. |
| A survivor has each write of its log. | It has given some keys to children. |
| Each key has one prevailing cell. | After a lost merge two have it, until both are recovered. The later recovery owns it. |
| The response covers each lost write. | A majority that was declared stopped, but runs, writes above `lost_through`. That is the README's loss, and six tests cause it on purpose. They now require that exactly the writes since the command are unreported. |
| The last recovery of a cell prevails. | Not if a recovery of the root has missed the root that decided it. The cell then continues on its original voters. |
| The highest directory version has every node. | Not after two recoveries of the root. The lookup falls back to each root lineage. If both sides add a node with one ID, the layout checks can still take the wrong one. |
| A checkpoint of a superseded root always hides lost writes. | Only while some cell of its disk is unreplaced. Afterwards it counts as fenced, and the interval starts at 0. The test took three attempts. |

## What it found in the product

- `TestKnownBugSupersededSourceLosesPutBelowLostAfter` is the first test that loses a put by [that bug](bugs/superseded-source-hides-lost-writes.md). The earlier one only showed that `lost_after` is above 0.
- **A write of the superseded side can be in no lost interval** (`TestKnownBugWriteOfSupersededRootIsInNoLostInterval`). The first recovery of the root recovers a cell whose voters are down, and acknowledges a put. Those voters return,
  and recover the root without knowing that. They have a majority of the cell, so nothing recovers it or reports an interval. The first side later abandons its disks. It needs no interrupted attempt, unlike the README's entry until now.
- `history` refuses the native key of a value of a namespace if the prefix makes it longer than 4,096 bytes. The recorded check shortens such keys.

## Deliberate faults

| Fault in `tests/mutation/recoveries_test.go` | Caught by |
| --- | --- |
| The response reports `lost_after` 100 ms late. | The lost intervals of the response, in seed 1 of `TestRandomDisasters` |
| The cell starts its interval 100 ms late. | The lost intervals of the cell, in seed 1 |
| The oldest replica is the source. | The outdated source, in seeds 2 and 4 of the first four. The earlier checks pass both. |
| A node accepts the messages of another recovery of the root, or detects no divergence. | The return to a superseded lineage, about 4 s after the later recovery |
| The earlier recovery of the root prevails. | An older invariant: an undamaged node abandons its disk |

No fault has reached the check for an entry of another lineage, because an earlier one fails first. `TestEntryOfAnotherLineageFailsRun` calls it directly.

## New seeds

| Test | Seeds | Failures |
| --- | --- | --- |
| `TestRandomDisasters` | 13 to 212, and 300 to 399 | None |
| `TestDisastersAmongChanges` | 13 to 59 | Seed 39 |

In seed 39, a pinned snapshot is gone. A new node applied a split before it had copied the older history, and became the source of the child. That is the README's loss of older history, and package `checker` found it.
The new planner should count a gap of history against a candidate, and fetch that history from the other survivors before it fences them.

## The recorded check

`recover-root` kills the root's voters outside one region, and `recover-two-regions` all nodes outside it, mostly after a partition. A lost cut that a stream has received stays in the record, so reads at it are still checked.

A recovery compacts a namespace, so the watch that was its reference ends there. One watch for each epoch would miss the writes just before the loss, which are the ones that matter.
The reference is instead the native history of the value rows. It has the survivors in order, and responses supply their etcd revisions. Leases and deletes of the namespace are not checked in this mode.

Five runs on two cores, with `-workers 1 -fast-rate 50 -procs 1`, recovered the root 14 times. Four failed by mistakes of the new checks: a key that was too long, progress notifications that were counted for a watch which had ended,
and twice the successor of a cut. The first cuts of a recovered root repeat the last seal time. One run passed, with 7 faults, 9,145 cuts and 7,606 surviving etcd changes, and the record of the last passes the corrected check.

A sixth run had a server that reports `lost_after` 1.5 s late, and found lost etcd puts and native writes. It also lost two regions 8 s after a recovery, and `recover` refused because some cells had no copy of that epoch in the third.
The fault now waits for such a copy. The load of `make test-promises-recover` has not run with the new faults.

## Plan for the product

Each step keeps the simulation green, and the new formats wait for `upgrade finalize`. Until then the old planner must keep working, so step 7 needs a decision: either `recover` refuses in a cluster that is not finalized,
or it finalizes, as `buildEpochDirectory` does today for older levels. The second keeps a disaster recoverable, and lets the old code go in the same release. It needs every survivor on the new release.

1. **Record forks.** Add `lineage.Fork{ID, Keys, LostAfter}` to the directory, the cell state and the checkpoint metadata. Stored lost intervals open as forks without an ID. Give "emptied" its own flag, in place of `GetEmptiedThrough`.
   Add `RangeVersion`, which each split and merge raises. Nothing reads these yet.
2. **Write the planner** as a pure function from candidates to a plan or a refusal, with data-driven scripts. Run it beside the old one in the simulation, and require the same source wherever it does not refuse.
3. **Recover a cell as a new group,** always by `deriveKeptSource`, with `MergedCell` as the successor relation. Make `ExportKeptReplica` a file copy first, and time the loss of a region against 0.5, since each cell is then loaded anew.
4. **Seal.** Survivors durably stop their replicas of the lost groups, and ban the disks of `--stopped`, before the plan reads them.
5. **Give a recovered root a new `ClusterID`** in the handshake.
6. **End the leases** of a recovered cell.
7. **Switch, and delete** (paths below `internal/`):

| After step | Files | Lines |
| --- | --- | --- |
| 2 | `control/recovery/{calls,cell_sources,kept_checkpoints,kept_parts,losses,merges,past_recoveries,plan,plan_cells,service,survey,unverified}.go` are rewritten | 2,295 |
| 2 | `control/recovery/accepted_copies.go`, `node/{copy_sources,unloaded_children}.go`, `consensus/multiraft/unloaded_data.go`, `cell/replica/split_replay.go` | 524 |
| 3 and 4 | `node/{epochs,donors}.go`, `consensus/multiraft/{epochs,fence}.go`, `cell/replica/epochs.go`; the root keeps `forceCommit` | 812 |
| 4 | `control/recovery/{pending,plan_pending_roots}.go`, `node/{pending_recoveries,saved_recoveries}.go`, `root/recovery_order.go` | 483 |
| 4 and 5 | `control/recovery/root_confirmation.go`, `node/{root_knowledge,recovered_root}.go`, `network/peer/recovery_knowledge.go`, `model/directory/{root_witnesses,lost_merge}.go` | 629 |
| 5 | `node/diverged_data.go`, `network/peer/recovery_ids.go`, `network/transport/rejection.go`, `model/directory/root_recoveries.go` | 323 |
| 6 | `frontend/leases/{recovery_announcements,dropped_ends}.go` | 239 |

The wait of a restarted mirrored cell uses `recovery_knowledge.go`, and a ban stops no majority that restarts alone. That wait needs a replacement before the file goes.

### What the checker needs then

| Step | Change |
| --- | --- |
| 1 | Require that two replicas have equal fork IDs for a key exactly if the checker gives them one ancestry. |
| 3 | `ObserveDerivation` must stay, and name the replica or checkpoint of each part, which makes `listVersionsBehind` exact. `replaceLineage` must supersede the logs whose keys the new group takes, and mark them lost; `findOwner` already prefers the later decision. `markLostChildren`, the repeated splits of `addChild` and `isFencedTail` can go. |
| 3 | `getPositionLimit` is the last invariant that decodes an epoch, because a forwarded report names nothing else. With new groups, the cell ID is enough. `newEmptySource` reads `Recovery.SourceCell`, and needs the new flag. |
| 3 | A recovered group must begin with a membership of one replica, in a term that its source's log has not led. The same holds for the root. Otherwise the checker fails with a conflict of entries; it does not pass silently. |
| 4 | Add an invariant that a sealed replica applies nothing more. `listSurvivingReplicas` can then include the nodes that restart, and abandoned disks, which it omits today. So it does not yet see the README's loss of an abandoned disk with later writes. |
| 5 | Both sides of a diverged root keep serving, so rule 4 and `revertMissedRecoveries` go. `invariants.groups`, `findNode` and `Finish` then need one view for each side. |
| 7 | `runRecovery` must answer a refusal with `--source`. The three known-bug tests of `missed_recoveries_test.go` that use the checker must then fail, and become ordinary tests. |

No random test makes recoveries miss each other yet; only the scenarios of `missed_recoveries_test.go` do. Add one before step 2, because today's product fails it by known bugs and the new planner must not.

The checker does not compare the root's lost cuts and settings between lineages. Package `checker` and the recorded check do that for cuts.

## Renumbering etcd revisions

The fix of [reused revisions](renumbered-keys.md) gives the puts in the source's tail a second revision, which the recorded check at first forbade. The promise and the check were changed together.
