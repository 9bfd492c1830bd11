# Restoring a deleted key

## Problem

A revert restored a deleted key on the condition that it was still absent. The replica had searched its history for later writes when it read the page of differences, but the write could follow
seconds later. A key that was created and deleted in between came back as `reverted`: a later revocation was undone silently. The search also ignored collected history, and all but the newest 256 files.

The independent check, once it recorded reverts beside writers that put and delete, found 3 such writes in 77 reverts, on a saturated machine.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Tombstones in the table | Exact, but every delete of every user would cost memory, and the replicated state would change. |
| A replicated revision of the last delete, for each cell or hash bucket | It changes the state, splits and merges too, and a cell with constant deletes would refuse restores forever. |
| Search after the write, and delete the key again | The revoked key is visible for a moment, and for good if the node dies then. |
| The leader inspects its unapplied commands | It must decode transactions, row batches and intents, and those of its predecessor. |
| The leader searches its history, applies its whole log, and then proposes the restore first | Exact for every kind of write, with no new log entry or state. |

The steps are in `internal/cell/replica/restoring_writes.go`. Each batch makes the other writes of its cell wait for the entries that are already in the log.
Without a revert, a write and a version cost one comparison each. Where the history has been collected, the key is `conflict:unverified`, because no answer is known.

## Results

- 313 reverts with 2,554 `reverted` entries, under ten faults, had no violation.
- A resumed revert of 300,000 deleted keys wrote 263,071 of them in 3.6 s, on a busy machine, across a split and a killed node.
- The old and the new speed were not compared, and the delay of other writes was not measured.
