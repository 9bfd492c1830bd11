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
| How does a follower find the waiting call? | A map with an allocation for each write, which cost the prototype 9-12% of the saturated rate; a reused map; a direct-mapped table; a linear search. | **A linear search of one byte for each waiting write.** The reused map of 62407d8e took 6.5 s of the 75 s that the consensus loops of saturated servers used, in cache misses. A collision in a direct-mapped table would send about 5% of the writes down the old path, and so leave the p99 unchanged. |
| Does the leader still reply? | Omit the reply. | **Yes.** The follower may then forget any write, and answers only with stored outcomes. Refusals, locks and passed deadlines come from the leader. |

## Failures

- **Committing all entries reopened a wrong answer.** A leader that is the source of a forced recovery knew that nobody had seen its uncommitted entries, and gave its etcd writes new revisions. Once followers could commit them, it no longer knew,
  and `TestTailOfRunningDeposedLeaderReusesNoEtcdRevision` failed. Single-key writes have the same results either way, so followers commit only those. Cells of etcd thereby keep the leader's commit index as their read index.
  The cost is that transactions, leases and etcd writes gain nothing, and that a stalled leader's undecided entries of those kinds delay all reads of their cell.
- **A stored notice outlived the disk of its sender,** in the model. A replica now discards its notices when it answers an admission query.
- **A rollback in place has one more undetected case.** The leader used to see the WAL sequence of a follower before any write was acknowledged. A follower now acknowledges by itself, so if its messages are lost and its disk is
  then rolled back to just before that write, no witness knows more. Floors at every admission would cover that, but would leave a cell without a leader after some plain crashes. [A floor with a timeout](rollback-in-place.md) now covers it while the former leader is reachable.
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
Three further clusters asked why the saturated rate had fallen.

Each had 12 servers and 12 generators of eight cores, with TLS, 400 cells, 667 connections and only the small scans. The versions alternated on the same machines, whose processors and hosts differ between clusters.
The new builds also have the memory accounts, and from the second cluster on the deferred history. No answer was wrong, and 2 requests failed in all, in a saturated run of the third cluster.
*Probe* is the median round trip between servers during the run, and *steal* that of the slowest server, in cores.

| 3.83M requests/s for 25 s, 48M keys | Writes, p50 / p99 in ms | Reads | Thousand packets/s that a server sends | Probe, ms | Steal |
| --- | --- | --- | --- | --- | --- |
| Cluster 1: 0.5 | 47 / 138, 39 / 115, 41 / 114 | 34 / 113, 28 / 103, 29 / 93 | 16-19 | 6.1-8.6 | 2.5-3.5 |
| With the map | 36 / 119, 37 / 134, 34 / 102 | 27 / 108, 30 / 120, 28 / 85 | 18-21 | 6.0-7.4 | 2.2-3.7 |
| Cluster 2: 0.5 | 38 / 142, 41 / 121, 41 / 135 | 27 / 137, 30 / 113, 30 / 113 | 19-20 | 5.5-6.2 | 1.9-2.2 |
| 4e3d6796 | 38 / 129, 37 / 131, 41 / 223 | 31 / 121, 29 / 105, 33 / 136 | 17-19 | 5.9-6.3 | 1.8-2.5 |

| Saturated with 600,000 requests in flight, for 10 s | Million requests/s | Read p50, ms | Probe, ms | Steal |
| --- | --- | --- | --- | --- |
| Cluster 1: 0.5 | 9.51, 9.64, 9.74 | 47-51 | 10-11 | 2.1-2.3 |
| With the map | 8.89, 9.08, 8.56 | 49-53 | 10-11 | 2.4-3.8 |
| Cluster 2: 0.5 | 10.48, 10.05, 9.93 | 47-50 | 10 | 1.3-1.7 |
| 4e3d6796 | 9.16, 9.63, 8.04 | 50-58 | 9-11 | 1.1-2.9 |
| Cluster 3, with 24M keys: 0.5 | 6.59, 6.84, 6.70 | 63-73 | 13-16 | 1.6-3.8 |
| This design | 5.98, 5.75, 5.98 | 74-75 | 14-16 | 2.2-4.2 |
| Without follower commit; one more run left no result | 5.61, 6.20 | 76 in the first | 15 | 2.8 |
| Also without samples, but with skipping and the new claims | 5.71, 5.35, 6.04 | 71-77 | 15 | 3.0-4.0 |
| Cluster 4, with 24M keys: 0.5 | 9.63, 8.36, 7.79 | 52-58 | 10-13 | 3.5-4.5 |
| This design | 8.44, 7.32, 6.71 | 59-71 | 11-14 | 2.3-5.0 |
| Reads skip no committed entry (19a34ef9) | 6.44, 7.48, 6.59 | 62-70 | 12-13 | 3.1-4.0 |

**At the peak, the gap between a write and a read falls from 11-13 ms to 6-9 ms, and the tails do not change. The saturated rate is 8-13% lower, which misses the target of no loss.** Nodes of one core do not show that:
six emulated ones served 1.06, 0.97 and 1.18M requests/s, against 1.01, 0.98 and 1.12M on 0.5.

[A later cluster](scores-and-hedging.md#the-loss-of-the-earlier-design) ruled out the ring of keys as the main cause. The cause is not established. The third cluster shows that the loss remains without samples and without follower commit. No build without the memory accounts and the deferred history was run.
These are the profiles of the fourth cluster, in seconds of about 870 s for each version, although the new one served fewer requests.

| Function | 0.5 | This design |
| --- | --- | --- |
| `Confirmer.finishTurn`, which searches the keys of recent entries | 16 | 30 |
| `FrontEnd.handleRequests` | 30 | 37, of which 8 in `ClaimLeadership` |
| `FrontEnd.forwardCall` | 16 | 21 |

- **The likeliest cause is the ring of keys.** A saturated cell has about 90-180 writes in flight, by estimate. Each get then scans up to 16 cache lines that another core has written, and beyond 128 keys it skips nothing.
  A forwarded get loses its claim in that case, and takes a second round trip. A table of the last index for each hash would answer in one cache line, however many writes are in flight. Try that first, and count the refused claims.
- **Wrong guess: the consensus loop is full.** `top` showed one thread at 100% on every server. The profile has the two consensus loops at about 40% each.
- **Wrong guess: the map.** Replacing it did not restore the rate.
- **Wrong guess: reads wait for the lock of a cell that is applying.** That time did rise, by about 1% of all. Waiting for committed entries instead gained nothing.
