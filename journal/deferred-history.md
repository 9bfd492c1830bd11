# Voting before the older history has arrived

**Problem.** A new replica copied all retained history before it voted. At the default hour that is about thirteen times the live data, so a repair took
time in proportion to the retention. The copy also ignored the disk share of its prefix, because a cell that needs a voter cannot wait for space.
Options that are marked "reasoned" were not built.

## How the history arrives

| Option | Verdict |
| --- | --- |
| Copy the whole checkpoint again, and reload the replica from it | Reasoned. The repair of unreadable files does that. Each new voter would stop serving once more, and keep its log for the whole copy. |
| Fetch file by file, backwards in time | Reasoned. Collection drops a delta whose chain lacks its base. One peer keeps a pin as a base and another as deltas, so a change of source can skip a pin. |
| Join the peer's files to the own ones at the copied base | Reasoned. The delta of the peer that straddles that base must be rewritten, and late versions make chains cross the joint. |
| Leave old intervals on their former nodes | Reasoned. It needs a record of holders, and a decommissioned node could not leave. |
| **Copy a whole checkpoint beside the replica, and replace the own files through its head** | The joint is that of [a copy of missed history](missed-history.md), with the roles exchanged. One update of the manifest ends the gap, so there is no partial state. |

The head is not fetched twice if the source is the same, because files with equal checksums are linked. A change of source starts that cell again.
A replica that had fallen behind keeps its files before the gap, unless their chain was collected or its last flush was unresolved.

## What a gap means

A read is exact whenever its chain is complete, so the gap only turns `ErrExpired` into `ErrIncomplete`. Two reads omit collected versions without an error:
the history of a key, and the search of a restoring write. They check the gap first. The gateway already retried an unavailable replica elsewhere.

| Decision | Choice | Alternative |
| --- | --- | --- |
| Who counts the copies | The leader, from heartbeat replies, before the step that removes a replica | The balancer. Rules, replacements of disks and the root leader also change memberships. |
| A removed replica that is silent | It does not count after 10 s | Waiting would delay each repair of a cell with one incomplete voter by a whole history. |
| When history is lost | Every member is retired or [lacks the whole interval](bugs/disjoint-gaps-lose-history.md), for 10 s. The voter with the most history gives up first. | A timeout. A node that is down may have the only copy. |
| An incomplete leader | It leads, and transfers the leadership for a restoring write | Never leading. New nodes would then take no load until their history had arrived. |

## Failures and wrong guesses

- **Deferring in every copy.** In `TestDisastersAmongChanges`, a cell was moving to another region when its own was lost. The new learners had the rows and no history,
  became the source of the recovery, and a pin was lost. Such a move needs two whole copies before it ends, so deferring gained nothing. It now copies everything,
  like a new mirror, unless that exceeds the disk share. A first fix missed the move that counts as a repair because one old voter is down.
- **One queue for first copies and older history.** A decommissioning then moved its replicas no sooner than before. Older history now yields to repairs and moves into its node.
  It still shares the allowance of a *source* with them: a decommissioning beside a node that was copying its history got 5 MiB/s.
- **400 MiB/s for each repair.** On nodes of one core the new replicas voted after 5.4 and 6.7 s instead of 8, since the copy is bound by the processor. The p99 of the load
  was 139 and 164 ms, and no better at 100 MiB/s. The limit now grows with the cores, which was not measured.

## Figures

[Performance](../docs/performance.md#repairs-and-moves) has them. The time until a replica votes no longer grows with the history. Two targets are missed: a repair still uses a small
part of the disk bandwidth, and the p99 rises far beyond twice its normal value. Both nodes that remain then serve all clients and the copy on one core each. The p99 during the repair
was 172-188 ms in the run of this change and 59-119 ms in that of the preceding commit, on a machine whose p99 without a fault varied from 8 to 31 ms. That difference has no explanation yet.

## Not built

- `recover` prefers a complete survivor only among equal logs, and does not name the history that it will lose. The source could copy it from a fenced replica, whose files precede the fork.
- A page that first reaches an incomplete replica pays one or two retry delays, of 4 and 8 ms.
- A copy has one batch of 1 MiB in flight, and a node runs two repairs at once.

## What a replica without its older history does

A new replica votes once it has the current rows and the log, so the retention does not prolong a repair. It then copies the older history as
[background work](../docs/flow-control.md#background-work), two cells at a time, from any replica that has it. So does a replica that has missed more history than its cell has rows, unless it has all earlier history and its source does not.
That copy waits for the repairs and moves into its node, unless a move needs it. It also waits while it would take the disk reserve, or exceed the [share of a prefix](../docs/placement.md#a-quota-for-a-prefix).
A new mirror, and a replica that moves to another region, copy everything first if it fits. So do all replicas until an upgrade from 0.5 is [finalized](../docs/runbooks.md#upgrading).

| Meanwhile | Result |
| --- | --- |
| A read or a feed needs that history | Another replica answers. It fails as `UNAVAILABLE` if none is reachable, or if it names the new replica, as `verify` does. |
| `status` and metrics | A [warning](../docs/monitoring.md#warnings) names the node and its cells, and `cutline_incomplete_history_replicas` counts them. |
| A move, a decommissioning or a rule removes a replica | It waits until two of the remaining replicas have the history. A replica that has been silent for 10 s is replaced without that wait. |
| The balancer | It does not move the cell for balance. |
| The cell splits | Both halves copy the history. |
| The new replica leads | It transfers the leadership for a write of `revert`. The cell cannot be merged into its neighbor. |
| The retention passes the missing history, and no pin needs it | Nothing is copied. |
| Every replica that had the history has been replaced or has lost its disk | After 10 s the cell gives it up, and logs an error. Reads of it then fail as `EXPIRED`, and `history` omits its versions. Until no window or pin needs it, `status` warns, and the cell cannot be merged into its neighbor. |
