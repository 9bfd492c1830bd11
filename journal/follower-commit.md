# Follower commit

## Problem

Two thirds of the writes reach a follower first. Such a write took three round trips: from the client, to the leader, and from the leader to a majority. The follower had the entry on its disk one round trip before it
got the leader's reply. With a round trip of 12 ms, the median write took 72-80 ms, and the median read 50-54 ms.

## Design

With three voters, a follower and the leader are a majority. The leader sends a *sync notice* once its own disk has an entry, and the follower commits what both have synced. It then applies the entry, and answers the writes that its node has forwarded.
The comments in `multiraft/follower_commit.go` and `log_exchange.go` have the steps, and [the model](quorum-model.md) checks them. It needs the [new read rule](quorum-reads.md).

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who decides that followers may commit? | Each node, by its feature level. | **The leader, with its first notice.** Nodes learn the level at different times, and a leader that did not know it would still confirm reads at its commit index. |
| Which entries? | All but changes of membership; also not splits and merges; only writes of single keys. | **Only entries of puts, deletes, increments and advances.** See the first failure below. |
| Do followers send notices to each other? | Always, as in the first design; never. | **Only while a read waits and the leader is overdue.** Always would add two packets to an idle write. Never would leave the keys of a stalled leader's last entries unreadable, and all lists of the cell. |
| What about commit notices? | Keep them. | **A sync notice replaces them,** so the packets of a write stay the same. A follower whose own disk is late gets the commit index with the next append, or within 50 ms. |
| How does a follower find the waiting call? | A map with an allocation for each write, which cost the prototype 9-12% of the saturated rate; a direct-mapped table. | **One reused map for each cell,** filled in batches. A collision in a direct-mapped table would send about 5% of the writes down the old path, and so leave the p99 unchanged. |
| Does the leader still reply? | Omit the reply. | **Yes.** The follower may then forget any write, and answers only with stored outcomes. Refusals, locks and passed deadlines come from the leader. |

## Failures

- **Committing all entries reopened a wrong answer.** A leader that is the source of a forced recovery knew that nobody had seen its uncommitted entries, and gave its etcd writes new revisions. Once followers could commit them, it no longer knew,
  and `TestTailOfRunningDeposedLeaderReusesNoEtcdRevision` failed. Single-key writes have the same results either way, so followers commit only those. Cells of etcd thereby keep the leader's commit index as their read index.
  The cost is that transactions, leases and etcd writes gain nothing, and that a stalled leader's undecided entries of those kinds delay all reads of their cell.
- **A stored notice outlived the disk of its sender,** in the model. A replica now discards its notices when it answers an admission query.
- **One round of admission replies could lose a write,** also in release 0.5. The model found that too; [the bug's file](bugs/copy-misses-write-committed-between-admission-replies.md) has the fix.

## Measurements

`make bench-region` on 32 cores, at 1M requests/s, with three alternating runs of 8 s. Latencies are p50 / p99 in ms. The emulation was short of CPU time in the third run of twelve nodes.

| | 0.5 | New reads only | With follower commit |
| --- | --- | --- | --- |
| Twelve nodes, 12 ms: writes | 73 / 113, 72 / 111, 80 / 135 | 75 / 115, 74 / 116, 78 / 125 | **61 / 96, 64 / 102, 68 / 118** |
| Reads | 50 / 85, 50 / 83, 54 / 99 | 51 / 79, 50 / 80, 53 / 86 | 50 / 77, 51 / 81, 54 / 90 |
| Packets for each request | 0.125-0.130 | 0.125-0.129 | 0.125-0.131 |
| Three nodes, 2 ms: writes | 19 / 31, 18 / 28, 18 / 28 | 19 / 30, 19 / 30, 20 / 31 | **17 / 28, 16 / 27, 17 / 28** |

A write saves 8-12 ms, or almost one round trip, and reads do not pay for it. A write still takes 5.1-5.6 round trips where two would do. The rest is deliberate waiting between frames.
A client without routes gains little, because only a sixth of its writes reach a follower of twelve nodes: 24-26 ms against 24-27 ms at 400,000 requests/s.

## On separate machines

The question was whether writes gain, and reads lose nothing, where packets cost CPU time and some machines are slow. The prototype had failed the second part only there.
A second cluster asked whether the cheaper search and hedging have restored the saturated rate there.
A third switched each part off, to find what still lowers that rate.
A fourth asked whether reads that wait for committed entries avoid the waits for locks.
