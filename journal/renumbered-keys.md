# New revisions for the etcd writes in a lost interval

## Problem

A recovery could give a kept etcd write [the revision of another, acknowledged write](bugs/replayed-etcd-write-reuses-acknowledged-revision.md), so a compare-and-swap succeeded on a value that its client had never seen.
The source cannot tell that case from the usual one, in which its uncommitted write was acknowledged. So one of two promises must go.

| Give up | In the rare case | After every power loss of a region |
| --- | --- | --- |
| A revision has one meaning | A lost update, without any error | Nothing |
| **A kept write keeps its revision** | The compare fails | One failed compare for each key of the last few writes, after which the client reads again |

The second was chosen. A client of a compare-and-swap already handles a failure, and the outcome of each write in a lost interval is stated as unknown.

## Design

The reopening entry of a recovery gives new revisions to the current keys whose last write is in the lost interval, in their order and with one revision for each former one.

- **Create revisions stay.** c5a2455e renumbered them too, and an election then had two leaders: a waiter looks for keys below its own former create revision, and found none.
- **A range with a former revision as `max_mod_revision` is compacted.** The read-write lock of etcd's recipes finds its predecessors in that way. One row of the namespace keeps those intervals.
- **A flag of the entry selects the rule,** and needs `FeatureLevelRenumberedKeys`, so earlier logs replay unchanged. The flags of a command are used up, and a field of the loss entry would have had to be stored in each checkpoint.

`TestTailOfRestartedDeposedLeaderReusesNoEtcdRevision` was the test of the bug. It still failed at first, because its namespace was not in the directory, and so got no reopening entry. `TestRecoveryKeepsOrderOfElectionInTail` covers the first two rules, and `TestReopeningOfEarlierLevelKeepsRevisionsOfTail` the third.

A `concurrency.Election` with a leader and two waiters also ran on three processes, which were killed just after the last campaign, and recovered from each disk in turn. Two of the three recoveries renumbered
the key of a waiter. Each kept one leader, whose `Proclaim` and `Resign` worked, and the first waiter followed.

## What remains

| Case | Why |
| --- | --- |
| Both leaders created the same key at one revision, and a client compares `create_revision`. | The source has the same disk as after an acknowledged creation, for which a lock or an election needs that compare to hold. |
| Two native puts of one key with an `after_revision` ahead of the clock | It has a fix that is not built. A native revision is also the position of the row in the history, so the recovery would have to write each such row again, and feeds would show that as a change. |
| A namespace that a later request reopens, because it was loading or had suspended leases at the recovery | That request lacks the flag. Such a namespace accepts no writes of clients, so it has none in the interval. |
