# Recoveries that only a client can notice

## Problem

Two results of a forced recovery follow from the promises, as long as only the nodes are considered.

- Its lost nodes restart alone, and [acknowledge writes that are dropped later](limits-of-the-promises.md#a-second-review-of-two-limits).
- Its [lost interval ends too early](lost-interval-end.md), so a revision of the lost nodes gets a second meaning.

A client that has talked to both sides has the evidence that each side lacks.

## Design

A node sends its `Lineage` in the first response of a stream, and after each change: the ID, the keys and `lost_after` of its last 64 recoveries. The Go client keeps the latest one, and decides alone.
A response costs the node one comparison of pointers, and a result costs the client one comparison of a length. Neither was measured.

| Option | Result |
| --- | --- |
| **The client discards the results of a node that lacks a fork** | Chosen. The lost majority still applies the write, but the caller gets an unknown outcome, or the result of a retry elsewhere. |
| The client sends its forks, and the node refuses or fences itself | It would refuse the write before it applies. Each request would need the check, and a client could stop a cell with an invented fork. |
| One number for each node, and no call to a node with a lower one | A region that is cut off during the recovery of another would lose its own keys for that client, against invariant I8. |
| The client keeps the union of all forks | A recovery of the root can lose a fork, and the client would then refuse its keys on every node for good. So lineages are ordered, by the time of the last recovery of the root and then by their length. |
| A `Position` type in each call that takes a revision | It protects revisions that pass between processes, but only in programs that are rewritten. Not built. |

A lost replica can answer just before its node learns of the fork, and both can share one response. The client therefore also repeats the attempts that it had sent before the report. Their request IDs make that safe.

## Revisions beyond the interval

The [first design](lost-interval-end.md#positions-that-name-their-cluster-and-fork) kept the highest revision of each fork, so every response with a revision had to name its fork. The smaller rule uses one fact:
a lost revision above the interval is ahead of the survivors' time. If the highest revision of the client is over 5 s ahead when it first hears of a fork, it refuses the revisions of those keys from `lost_after` through that one.

Without the 5 s, each ordinary recovery would expire the revisions that a watch had received before the stream reported the fork. With them, a client with correct clocks on both sides never has such a span.
Within a span the client also refuses the valid revisions of the new lineage. Its writes already fail until that time, because their `after_revision` is too far ahead.

## What remains

| Case | Why |
| --- | --- |
| A new client, the command line, and etcd or gRPC clients without a proxy | They know no fork. |
| Scans, watches, and unary calls other than transactions, on a lost majority | Not built. Only the node knows the cell of a lease or of a namespace. |
| A client that hears of the fork only when the lost revision is less than 5 s ahead | It cannot tell that revision from one of a healthy region. |
| Resume tokens that the caller has stored, and fencing tokens | The client does not parse the former, and does not compare the latter. |

So both known bugs remain for plain numbers, and so do their tests.

## Tests

`tests.TestClientThatKnowsRecoveryTrustsNoLostMajority` runs the first case on six processes. Without the change, its put succeeded. The second case needs wrong wall clocks, and has run only against scripted nodes:
`client.TestRevisionFarAheadOfRecoveryIsExpired` and `client.TestCallsThatWaitAcrossRecoveryForLostRevisionAreExpired`, which both fail without the change.
