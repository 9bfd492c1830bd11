# Reads that any majority confirms

## Problem

In release 0.5, a read needed its replica and the leader of its cell. A stalled node therefore delayed the reads of its own clients, and also those of every cell that it led.
With three nodes, 63-64% of the reads that arrived during a stall took over 50 ms, although only a third of the clients used the stalled node.

[Follower commit](follower-commit.md) needs a new rule too, because the leader's commit index then no longer covers all acknowledged writes. A prototype used the leader's last index instead.
That made reads slower on real machines, by 10 ms in a pool of 12, since each read of a busy cell then waits for a commit.

## The rule

The comment in `multiraft/reads.go` has the steps, and [the model](quorum-model.md) checks them. These were the choices.

| Question | Options | Choice and reason |
| --- | --- | --- |
| May the samples be of different terms? | The first design ordered positions by term and index, and let a later term release a read. | **One term only.** All samples are then indexes in one leader's log. Four of the first model's counterexamples concerned the order of terms, and a forced recovery can give two histories equal indexes. The cost is that reads wait during an election, as before. |
| What happens at a change of membership? | Sample again after applying it. | **A voter with an unapplied change gives no sample.** Sampling again needs a check after the applied index is loaded, in every read. Reads during a change use the leader, as before. |
| Is a sample the last entry in memory, or on disk? | Both are safe. | **On disk.** The second lowest of three such samples is on a majority, so a read never waits for a slow disk. With an fsync of 80 ms on both followers, the simulated read p99 was 9 ms. |
| Does the leader's read index stay? | Samples alone would do for three voters. | **It stays as a second source of the bound.** Learners, joint memberships, groups across regions and clusters that are not finalized need it. It is also lower for cells whose entries only the leader commits, such as those of etcd. |
| Whom does a follower ask? | The design asked all voters. | **The leader, and the other follower once a read or the leader is overdue.** Asking all would double the packets of an idle read, and was not measured. 62407d8e also asked the other follower in each message that left anyway. That cost CPU time, and its simulated p99 during stalls was 9-11 ms instead of 5-8 ms. The tables below are from that commit. |
| How does a get skip entries? | A table of the last index for each hash; a Bloom filter for each entry; a ring of hashes. | **A ring of 16-bit hashes** (`keylog`). A query reads one or two cache lines that the reads of a cell share, and the same records give the filter of a reply. A table costs a miss for each read and write. A filter of 64 bits would match 8-55% of the keys with 5-50 writes in flight. These are estimates. |
| Does a reply need a filter? | Wait until the entry arrives; pass the read on. | **Yes.** Frames to different peers leave up to 8 ms apart, so a stalled leader usually leaves one follower behind the other. |
| What does a leader do if a claimed read would wait? | Wait for the commit. | **It makes no claim,** and runs a quorum round, which takes as long and waits for no disk. That deleted the queue of pending claims. A list or an etcd read through a node without a replica pays a second round trip if its cell has an unapplied entry that concerns it. |

A get that skips entries reports the revision that its replica has applied. That can be below an acknowledged write of another key. Lists, transactions, etcd reads, freshness probes and gets with `min_revision` skip nothing.
Only puts, deletes, increments and advances list their keys. Any other command, including a put with a TTL, counts as a change of all keys.

A read that waits for an uncommitted entry must not mark its replica as lagging, or all reads would move to the stalled leader. Each reply therefore has a commit index, and only entries through it count as late.

## Measurements

`make bench-region` on 32 cores, with runs of 8 s that alternated. Each cell has three runs. Latencies are p50 / p99 in ms. *Reads only* is this change without follower commit, and so without log exchanges.

| Three nodes of four cores, 2 ms, 1M requests/s | 0.5 | Reads only | With follower commit |
| --- | --- | --- | --- |
| Reads | 15 / 22-23 | 14 / 21-22 | 14 / 21-22 |
| Packets for each request | 0.104-0.105 | 0.103-0.105 | 0.104-0.106 |
| Bytes for each request | 481-487 | 488-491 | 488-491 |
| Reads over 50 ms among those that arrive during a stall | 64, 63, 64% | 47, 43, 42% | 41, 45, 43% |

| Twelve nodes of one core, 2 ms, runs of 10 s | 0.5 | Both changes |
| --- | --- | --- |
| Reads at 400,000 requests/s | 17-18 / 28-31 | 17-18 / 29-33 |
| Packets for each request | 0.43-0.47 | 0.41-0.45 |
| Reads over 50 ms during a stall | 16, 15, 15% | 12, 12, 12% |
| Saturated, million requests/s | 1.85, 2.17, 2.31 | 2.05, 2.18, 2.11 |

**The target of 2% is missed, and this change alone cannot meet it.** The clients of the stalled node are 33% of three nodes and 8% of twelve, and they wait until they fail over after about 850 ms.
At 400,000 requests/s, clients use no routes, so 77% of the operations are forwarded. A forwarded get goes to the leader, and moves to another replica only after 50 ms. Both need hedging.

In the simulation, where requests reach only the two followers, the read p99 during stalls of 150 ms is 5-8 ms (`TestHistoryOfReadsDuringStallsOfTheLeader`).
