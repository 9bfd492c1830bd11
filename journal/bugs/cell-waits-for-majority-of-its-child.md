# A cell waits for the majority of a cell that has split off from it

**Open.** Found by independent testing of consensus at a6f3282a.

**Symptom.** A node missed three splits and a move, and returned during a partition. It and one other node were a majority of the parent, which accepted no write for 40 s.

**Cause.** `awaitChildren` holds a copy of the parent until each missed child is saved on that node. A child copies only once a majority of its own voters has admitted it.

**Options.**

- Installing the copy at once deletes the earlier checkpoint of the parent. That is this node's only copy of the keys of the child, and a recovery of the child may need it.
- Keeping that checkpoint beside the new one needs a durable record of it, because a start deletes every store that the WAL does not name. Recovery would also have to find it.
- Moving it to `fenced/`, where a recovery now looks, omits the log after it. A fence applies that log first, which a running replica cannot do with entries that may be uncommitted.
  If this node has the split in its log, it may also be one of the majority that holds the first state of the child.

**Failed attempt.** Commit 87e5281c ended the wait once the children had copied nothing for 3 s, if the parent had no live majority without this replica.

| The replica | What it did |
| --- | --- |
| Its log lacked the split | It saved its log in a file, installed the copy, and moved its checkpoint to `fenced/`, where a recovery of the child read both. |
| Its log had the split, uncommitted | The copy names the random ID of the child, which proves that entry committed. It applied the entry, and derived the child. |
| It was a child without a checkpoint | It installed the copy without its own children, and counted as unsaved until they were saved, so that its ancestor kept their keys. |

That ended the outage, but [a recovery then lost writes](early-copy-of-child-hides-keys-of-grandchild.md) in the first and third case, so it was undone. No loss is known in the second.
It also left a replica waiting if its checkpoint was damaged or an unrecovered copy, or if it had acknowledged the split without one.

**Three more options,** rejected by reading the code:

- The replica could acknowledge entries after the copy while its earlier Machine keeps running. An acknowledgement must survive a restart, so the WAL would have to name two bases and two logs of one group. That is the second option above.
- The child could copy from a single holder without admission. That helps only if such a holder is reachable. In the test, none is.
- The leader could keep its log, so that no copy is needed. That only postpones the case, because the retained log is bounded.

A safe fix thus needs a durable second base, a feature level for it, and a recovery plan that compares kept checkpoints with running ancestors. The outage loses no data, and ends when the majority of the child is reachable.

**Tests.** `TestKnownBugParentWaitsForMajorityOfMissedChild`, and the script of this name in `tests/knownbugs/testdata`.
