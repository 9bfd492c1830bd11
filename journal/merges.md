# Merges

Ascending keys with a TTL split by size, and each parent is empty one TTL later. Without merges the number of cells grew forever, and a
boundary inside a key group prevented its declaration for good. [The manual](../docs/splits.md) describes the result.

## How the data moves

Only the last option was built. The others were weighed.

| Option | Problem |
| --- | --- |
| Move both cells to the same nodes, and let each left replica take over its local right replica | Apply then depends on another group's state. A replay, a lagging mirror and a restored disk each need a rule for a missing right replica. The left cell's files have one sequence of revisions, so the history needs a second chain. |
| Move only live rows, and keep the right cell for its history | A pin keeps that cell forever, with its own routing, repair and recovery. |
| Put the state and the retained versions into one entry of the left cell's log | The size is limited. |

With the data in the log, apply stays a function of the log. Raft needed no new rule for the merge itself, and the balancer no change.
`BenchmarkMergeCommit` stages and commits 1 MiB of 100-byte rows in 10.9, 12.6 and 13.8 ms on a busy machine, without the append to the history.
That stops an event loop, so automatic merges are limited to 1 MiB and requested ones to 8 MiB. The cells that motivated merges are empty.

The right cell was frozen for 79 and 113 ms in two merges on three busy local processes, and for 542 ms in the simulation with mirrors in five other
regions. The lower bound is three commits and one round trip to the most distant replica. The rest is the tick that starts the checkpoints, and polling.

## Who decides

If the root decided, `recover` would only have to read the directory. But the right cell would stay frozen while the root is unreachable (I8), and a
recovery of the root can lose a decision too. So the left cell's log decides, and the root only records the intent and the result.

A first plan committed in the entry that carries the data. A mirror could then miss that entry, the right cell be deleted, and the region be lost:
old rows would be on no disk. Staging first, and waiting for a checkpoint on every replica, lets any survivor repeat the commit. The cost is that no
cells merge while one of their replicas is down.

## History

The absorbed versions are appended as late versions, which transactions across cells had already introduced. Files from before the merge hide the absorbed
keys, instead of being rewritten, so the left cell may be of any size.

## Layouts of cuts

Root entries named a layout by its number of ranges, which merges make ambiguous. Writing the start keys into each entry would add about 50 KB to each floor
and pin at 2,400 cells. Instead the root keeps the list of boundary changes, and an entry adds the XOR of the hashes of its start keys. A cluster
without merges encodes what it did before.

## What the tests found

| Bug | Found by |
| --- | --- |
| A base written exactly at the merge revision replaced the delta in the chain, so feeds skipped all absorbed changes but the newest. | `TestRandomDisasters` seed 6, and then `TestMergedHistoryMatchesModel` |
| `recover` planned both cells of an undecided merge, but its polls listed only the one in the prefix. | `TestRecoveryDuringMerge` |
| The refusal of a large cell was repeated for half a second after a split had made it small. | `TestKeyGroupIsDeclaredAcrossMergedBoundary` |
| On a copied disk, a replica of an absorbed cell waited for voters that no longer existed, and was never deleted. | 3 of 120 seeds; now `TestAbsorbedCellIsDeletedFromCopiedDirectory` |
| "Not owned" was final, so any entry could answer an attempt with it. A new leader refused a retry because of an entry before the resumption, and then applied that retry. | Review; `TestRefusalByFrozenCellAnswersNoLaterProposal` |
| A look-up carried only the last 16 merges. Without the root, a node that had missed more kept the route of an absorbed cell, and `cell split` returned that cell. | Review; `TestReturningNodeRoutesAbsorbedKeysWithoutRoot` |

The first 100 seeds of `TestRandomFaults` passed, but had only 52 merges, because some replica is nearly always down. Each run now ends with a merge
under watches, and `TestMergesUnderRandomFaults` leaves more time between faults.

One disaster seed showed a fenced write of a former holder. The simulated client had looked up its token when a paused node received the
request, and by then held a valid token of another lock. It now sends the token with the request.

Reading the code found three more assumptions that cells only split. A watch cached that a cursor starts at a cell boundary, and could then divide a
transaction of a group that was declared across it. The limit on the parts of a resume token followed the number of cells. The tables of reports never dropped a row.

## Left open

- Cells with different lost intervals never merge. That needs intervals by key range.
- Tombstones in the directory, boundary changes in the root and the left cell's list of splits only grow.
- A cell that has absorbed an unrecovered one after a [lost merge](bugs/lost-merge-lists-outdated-rows.md) cannot be recovered.

## The steps of a merge, and their failures

1. **Begin.** The root records the merge as open.
2. **Freeze.** The right cell stops. It serves only its history, and takes no further revision.
3. **Stage.** The left cell commits one log entry with the state and the retained versions of the right one.
4. **Save.** Every replica of both cells writes a checkpoint.
5. **Commit.** The left cell takes the keys. Its older files hide them, because those may hold rows from before a split.
6. **Record.** The root removes the right cell from the directory, and each node deletes its replica.

Steps 2 to 5 need no root. The log of the left cell decides, and carries all data, so the cells need no common node.

| Case | What happens |
| --- | --- |
| A replica or a leader fails before step 5 | The left cell aborts the merge after about 2 s, and the right cell resumes. |
| The left cell loses its majority before step 5 | The right cell resumes after about 2 s. If it has lost its leader too, it stays frozen until the left one has a majority again. |
| It does so during step 5 | The right cell stays frozen until then, because the left one may own its keys. |
| It has lost that majority for good while the right cell is frozen, before step 6 | [`recover`](../docs/recovery.md) recovers both cells, whichever of them the prefix names. |
| The source of a recovery has missed step 5 of a recorded merge | It repeats that step. |
| `recover --root` has lost the merge, and the right cell was recovered while the left one was down | The left cell returns with keys of the right one. It lags in cuts, and refuses writes, lists and transactions until you `recover` it too. If it has split since, that holds for its first part, and for each part that has had keys of the right cell. If it has also absorbed a later cell, run the command twice: the first run recovers that cell from it. |
| The only survivor is an old disk from before step 3 | It lacks the absorbed keys, and is no source. |
| A replica copies a checkpoint from after the merge | It copies all files, instead of keeping its own. |

Each merge leaves a few hundred bytes for good: in the directory, the root and the left cell. An open feed keeps a cursor for each former cell until it is resumed.
