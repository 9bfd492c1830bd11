# Sources of a recovery by key range

## Problem

`recover` selected a source for each cell among the replicas of that cell. A child without one could use only the source of its parent. If the parent had a newer source,
[the only copy of the keys of the child was fenced](bugs/recover-ignores-child-keys-in-stale-parent.md).

## Options

| Option | Result |
| --- | --- |
| Prefer the stale replica as the source of the parent | Failed earlier: it lost the newer writes of the parent. |
| Let the fenced replica split outside its epoch | Rejected on paper. It works only if the parent is recovered too. A parent that has moved to another region keeps its majority, and its stale mirror must not diverge. |
| Create the replica of the child before the root decides | Rejected on paper. If the command then fails and the voters return, that replica would continue their log from another state. |
| Derive a checkpoint for a new replica, after the decision | Chosen. It is the path of `--allow-empty` with another first checkpoint, and changes nothing in the donor. The directory needs no new field, so it needs no feature level, which lost nodes could never advertise. |

The uncommitted entries of a donor were often acknowledged, because the commit index reaches its disk only with later entries. Replaying them on the keys of the child alone could invent values:
a range delete that starts in the parent would be skipped, and a later increment would not. They are therefore applied to a private copy of all keys of the donor, inside the lost interval.

A removed or fenced replica now stays while a cell inside its range has no majority. A node that returns after the recovery of the parent would otherwise move the keys away before anyone could use them.
A stale replica that only needs a copy does not wait in that way, because the majority of its own cell may depend on it. It already waits for the children that it would have had.

## What failed

The first checkpoint had a lost interval only for those entries, which the loss entry extended. The new replica answered a watch in between, with an interval that `recover` never reported.
`TestDisastersWithStaleMirrors` found that within 60 seeds. The checkpoint now has the whole interval.

## Limits

A replica in `fenced/` is [a source](bugs/recover-ignores-keys-in-fenced-directory.md) only for a cell that has no other.
