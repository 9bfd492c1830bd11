# Many idle cells

## Problem

20,000 idle cells on six two-core nodes took 0.83 cores of each, which is 83 µs per replica and second. The target is 0.1 cores. Ticks were 37% of a profile, the output of groups 22% and
received messages 17%. Each of the four heartbeats per second ended the steady state of three replicas, and woke them for a whole tick.

## Options

| Option | Verdict |
| --- | --- |
| The host sends and answers the heartbeats of a quiescent group, and wakes nobody | Chosen. Messages and timeouts are unchanged, so it needs no feature level. |
| At most 1,000 maintenance checks of idle cells per second | Chosen. They were 3% of the profile. |
| A checkpoint sums the retained logs of all groups only if it exceeds its own share | Chosen. That sum was 3%, and grew with the square of the cells. |
| Fewer heartbeats | Rejected. The leader timeout is 1.5 s, and the advance entries of such a node already take a large part of a second. |
| One advance entry and one heartbeat for all cells of a node | Not built. A position must be committed in the log of its cell (I4), so this needs another proof. |

## Measurements

`cutline dev --nodes-per-region 6 --cells 20000 --cpus-per-node 2`, from 10 to 18 s after its start. One run each, on a busy machine, and only with all three changes.

| | Median node, cores | Busiest node |
| --- | --- | --- |
| Before | 0.84 | 1.15 |
| After | 0.54 | 0.77 |

In that run, maintenance also waited for the tick after an advance entry. That was then reverted, to leave the schedule of small nodes unchanged. A run without it took 0.54 and 0.79 cores.

**The target is missed.** In the profile of one node, ticks fell from 0.30 to 0.12 cores, and the output of groups from 0.18 to 0.06. Received messages stayed at 0.14, against
the expectation: their cost is the first access to a group, not the library.

The remaining profile is flat. A cache miss takes about 280 ns on this machine, so 0.1 cores allow 36 per replica and second. A replica handles about ten events in that second, each on cold memory.
Only the last option can reach the target.

## Sparse heartbeats

The verdict that only the last option could gain more was wrong: half of the remaining time was avoidable. These runs had six nodes with `GOMAXPROCS=2` on 20 CPUs, data in memory,
and 6 s from 7 to 12 s after the start. Each row adds to the one above.

| Change | Runs | Cores of the nodes |
| --- | --- | --- |
| 32c14c38 | 4 | 0.46-0.58; the balancer's 0.66-0.78 |
| The lists of groups and replicas stay sorted. Each periodic scan had sorted them, as had each added replica, so a start falls from 18 to 8 s. | 1 | 0.40-0.44; the balancer's 0.62 |
| One heartbeat a second, a bounded scan for the ballast, and skipped balancer rounds (measured together) | 1 | 0.37-0.48 |
| Advance entries wake no replica, heartbeat replies behind one bypass the library, and a tick prefetches the one cache line of a sleeping group (together) | 1 | 0.27-0.36 |
| Not kept: huge pages for the whole Go heap | 1 | 0.24-0.34 |
| An idle replica replays to the library after 32 entries instead of 8 | 4 | **0.21-0.29** |

- **Fewer heartbeats at first gained little.** Each now precedes an advance entry, so its replies found the group not quiescent, and caused a replay every second.
- **They apply from 256 groups on a loop.** They cost time in one fault: if the consensus loop of a live node stalls, its idle cells elect after up to 2.25 s instead of 1.5 s.
  Keeping 1.5 s would let a stall of 0.5 s start thousands of elections. Pings still detect a silent node.
- **The messages are unchanged.** A flag in the heartbeat would need a feature level, so each follower extends its timeout by its own count of groups.
- With one node paused for 3 s, all its 3,333 cells had new leaders at the first sample after 1.5 s, before and after these changes.

**The target is still missed.** A profile of 0.22 cores has ticks at 0.05, received messages and the output of groups at 0.04 each, reports at 0.025, and no other part above 0.015.
Nearly all of that is the advance entry of each second. Without it, a position would not be committed in the log of its cell (I4).

## The exact rules of idle cells

Periodic tasks run at multiples of their interval in cluster time, so the nodes of a region wake together. A cell without a write for 2 s
skips its ticks until a message, a request or a deadline wakes it. It keeps its advance entries and its heartbeats, which bypass the Raft library and wake no replica, and writes only every fifth checkpoint.

On a consensus loop with 256 replicas or more, an idle cell sends one heartbeat a second instead of four, and also sleeps through its advance entries. If such a loop stalls
while its node answers pings, its idle cells get a new leader after up to 2.25 s instead of 1.5 s.
