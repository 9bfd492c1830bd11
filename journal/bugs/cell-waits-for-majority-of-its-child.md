# A cell waits for the majority of a cell that has split off from it

**Found by** independent testing of consensus at a6f3282a.

**Symptom.** A node missed three splits and a move, and returned during a partition. It and one other node were a majority of the parent, which accepted no write for 40 s.

**Cause.** `awaitChildren` held a copy of the parent until each missed child was saved on that node. A child copies only once a majority of its own voters has admitted it.

**Fix.** The wait ends once the children have copied nothing for 3 s, if the parent has no live majority without this replica.

| The log of the replica | What it does |
| --- | --- |
| Lacks the split | A majority without it holds the first state of the child. It saves its log in a file, installs the copy, and moves its checkpoint to `fenced/`. A recovery of the child reads both. |
| Has the split, uncommitted | The copy names the random ID of the child, which proves that entry committed. The replica applies it, and derives the child. |

A child without a checkpoint goes on in the same way without its own children. It then counts as unsaved until they are saved, so that its ancestor keeps their keys.

**Rejected.** Installing the copy alone deletes this node's only copy of the keys of the child. Keeping only the checkpoint omits the writes in the log after it.

**Cost.** The parent is unavailable for those 3 s. The child later copies all its files, instead of building on those of the parent. The old checkpoint takes space until then, and until an operator
deletes it if any recovery has run meanwhile, or the node has abandoned that disk ID. A recovery prefers a running ancestor, such as a mirror that has missed the split too, even if the kept checkpoint is more recent.
The fix needs the feature level of 0.5, below which a recovery reads no kept checkpoint.

**Tests.** `missed_children_test.go` of the simulation, with a power loss at each disk operation of the replacement. The invariant `checkSavedChildren` accepts a log file with its store in place of a saved child.

## Open

- A replica that has acknowledged the split while it had no checkpoint must wait. It is one of the majority that holds the first state of the child, and cannot derive that. If it dropped the entry,
  the loss of one other disk could lose the child.
- A replica on a copied directory waits, because only the checkpoint of a child proves that the child has recovered what the disk has lost.
- A replica with a damaged checkpoint waits too. Its log may hold splits whose children it has applied and not saved. No fix was attempted.
