# Recovery: epochs, lost intervals and fences

## Problem

A group without a majority must continue from one replica whose log may lack committed entries. Published cuts contain those entries,
and the lost voters may return with their disks and form a majority again.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Identity | A new group ID | Rejected on paper. Routes, reports, tombstones and the root's own ID would each need a successor relation. |
| | An epoch in the high bits of the generation and of the term | Chosen. Every existing comparison of memberships, terms and reports orders epochs, and no message has a new field. |
| Start of an epoch | Rewrite the files of a stopped node | Rejected. It stops the other cells of that node, and needs a shell on every source. |
| | One forced append on the running replica | Chosen. The WAL stores it atomically, and followers get it as an ordinary log. |
| Who decides | The command, on each source | Only for the root, after it has reserved the term on every survivor. Otherwise two commands could start one epoch twice. |
| | One change of the root, which the nodes then follow | Chosen for cells. The command keeps no state, so any node can repeat it. |
| Uncommitted entries of the source | Drop them | Rejected. The commit index reaches the disk only with later entries, so a restarted survivor would lose acknowledged writes. |
| | Treat them as committed | Rejected. A later leader may have replaced them, and a cut would then read differently. |
| | Apply them inside the lost interval | Chosen. The writes survive, and no read at their revisions succeeds. |
| Cut numbers after a recovery of the root | Continue after the highest that a survivor knows | Rejected. A client may have seen a higher one. |
| | Jump to the epoch times 10^12 | Chosen. Directory versions jump too, or nodes would ignore new directories. |
| A mirrored region that restarts in isolation | Serve after 2 s, as other cells do | Failed, see below. |
| | Wait for a node of another region | Chosen. It costs availability only if a majority restarts during a partition. |

## What failed

`TestRandomDisasters` found the first five, and a run of the runbook on nine machines the last two.

- A region that returned while it was cut off served its earlier epoch, and lost acknowledged writes.
- The child of a lost split had no data after a power loss, so its node could not tell that it was fenced. It vouched for its peers, which
  answered a get from the earlier epoch. A replica without known keys now vouches for nobody after a recovery.
- Such a child also waited forever for its keys. A fenced parent now applies its uncommitted splits, and the child asks other nodes for a tombstone.
- An idle change feed skipped the lost cut numbers silently, while a busy one failed.
- The client waited by repeating its request. A source that restarted during both surveys of such a poll was replaced, with its new writes. Polls now accept no loss.
- The copies of 44 recovered cells counted as moves, and waited 30 s behind copies of mirrors. They now count as repairs, and have one more slot.
- The decommission of one destroyed node waited for the others of its region. The runbook now starts all of them first.

## Checks

Without the check of lost positions, the simulation reports violations of `cut_read` and `as_of_read`. Without the wait for the witnesses' last recovery,
it reports `durable`, `linearizable` and `lost_interval`.

## Limits

- A majority that still runs cannot be fenced before it reconnects. A lease from the root would do that, but an isolated region must keep serving.
- A returning majority of the root, or of a cell without mirrors, serves if it reaches no survivor; see [returning-regions-vouch-for-each-other](bugs/returning-regions-vouch-for-each-other.md).
