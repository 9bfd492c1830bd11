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
