# Leaders that run, but are seconds behind

## Problem

A zone with 5% of its CPU time blocked the writes of its cells for 3-5 s. Killing it blocks them for a few hundred milliseconds. This is the trace of one run on three nodes:

| Time | Event |
| --- | --- |
| From 0 s | The slow node answers pings after about 110 ms, so it counts as live. Its forwarded writes take 0.5 s, and later 2.5 s. |
| 1.5-1.8 s | It gets its [penalty](leadership-penalty.md). Its rare answers look like stalls, which count an eighth. |
| 3.3 s | Its cells get other leaders. |
| Until 4.6 s | Attempts that were forwarded to it run into their timeout of 2 s, and keep the windows of their cells full. |

A penalty needs the leader to run: a transfer takes several turns of its loop. The followers wait for 1.5 s of silence, and each late turn renews that timeout.

## Design

| Rule | Reason |
| --- | --- |
| A follower forgets its leader after 350 ms of silence, if that node has also owed acknowledgements for 600 ms, and is late compared with the other peers. | Acknowledgements pass the consensus loop, and pings do not. The comparison excludes a region that is overloaded as a whole. The silence excludes a slow disk or link, whose leader still sends. |
| A follower that is asked for a pre-vote needs only that silence and late pongs. | See the first failure below. |
| A gateway repeats a write once it knows another leader, if the node that has the attempt is 500 ms behind with its answers. | The loss of a node already ends its attempts. This also fixes the [writes that waited in the queue of a slow relay](cpu-shortage.md#a-silent-node). |

The 600 ms are above the stall of 500 ms in `TestShortStallsOfFollowerMoveNoLeader`. Both followers must still agree, so one bad link deposes nobody. All three rules affect only timing.

## Failures

- **A demoted follower saw nothing.** It leads no cell, so it awaits no acknowledgement, and refused the pre-votes of the other follower. Other work on the machine had caused that penalty, which also used up the region's limit, so the slow node got none for 6 s.
  That run failed 175,000 requests. The second rule is the fix.
- **Silence alone** as the second rule lets a follower with one bad link depose a leader that has missed one heartbeat. The script `election/silent_leader` rejects that.

## Measurements

`zone-cpu=5` on three one-core nodes at 170,000 requests/s, for 8 s, on a machine with a load average of 100-150. These runs precede the second rule, and omit the run that it fixes. Two of the runs before had CUBIC or Reno.

| | Before, six runs | After, five runs |
| --- | --- | --- |
| Failed requests | 0, 140, 813, 0, 0, 719 | 0 in each |
| p99 of the requests of the first second, s | 3.3, 4.1, 4.5, 3.1, 0.9, 4.1 | 0.8, 0.6, 1.0, 0.7, 1.0 |
| Of the third second | 1.6, 2.2, 3.8, 1.6, 0.05, 3.0 | 0.06, 0.02, 0.04, 0.04, 0.09 |

With all three rules, at 250,000 requests/s, which is about what two nodes could carry on that machine:

| | Before, two runs | After, five runs |
| --- | --- | --- |
| Failed requests | 3,032; 0 | 0; 33,149; 2,469; 0; 0 |
| Longest write outage | 4.1 s | 1.7 s |

In the run with 33,149, the emulation delayed 65% of all packets, and the median round trip of the region was 259 ms. The 2,469 were calls of one generator that had gone to the slow node.
Its client [waits six median latencies for a ping](scores-and-hedging.md#clients-that-are-short-of-cpu-time), which the outage had raised to 2.7 s. **That is open.**

In the simulation, a node whose loops run once in 1.4 s causes a write outage of 0.7 s, also beside a demoted follower.

**Such a node is still worse than a dead one,** by about half a second. In one run of the first table, two cells took 2.1 s, which was not traced.

## An independent test

The promises at stake: a write takes effect at most once, a refused one never, and an acknowledged one is durable. Reads are linearizable. Overload causes refusals, and neither unknown outcomes nor elections.

`tests/promisecheck` ran three times on eight CPUs, in three regions and with voters across them. It found no violation. The last run has the fix below. `TestAcknowledgedWritesSurvivePowerLoss` passed on 6b569b1b.

| Run | Faults | Operations in `pc/`; other calls |
| --- | --- | --- |
| Seed 61: starved nodes and majorities, slow disks, short stalls, pauses, kills, overload | 13 | 71,580; 1,365,929 |
| The flags of `test-promises-plain` | 12 | 47,075; 2,508,160 |
| Seed 62: similar to seed 61, with large values and interrupted moves | 9 | 38,355; 956,931 |

`bench-region` ran three one-core nodes for 8 s, at 30,000 requests/s except in `saturation`. Each entry is one run, except the two of `stalls` on the unmixed clusters. No answer was wrong.

| Changes of leader; failed requests; write outage, s | 0.5 | New | One node of 0.5 | Two nodes of 0.5 |
| --- | --- | --- | --- | --- |
| `saturation` | 0; 0; 0.5 | 0; 0; 0.3 | 0; 0; 0.3 | 0; 0; 0.5 |
| `two-slow=10` | 0; 12,196; 4.2 | 0; 0; 0.8 | | |
| `stalls` | 34; 0; 0.6 | 40; 0; 0.3 | 32; 0; 0.3 | 40; 0; 0.4 |
| `zone-cpu=5` | 16; 0; 2.3 | 16; 0; 0.7 | 16; 572; 4.4 | 15; 0; 3.1 |

A mixed cluster has the outage of 0.5 beside a slow leader, as expected while a follower lacks the new rules. A region whose nodes are all slow was tested only by `saturation`.

**One bug: a needless unknown outcome.** The third rule also repeats a write that waits at a relay while the leader is unchanged. If a relay refused the next attempt for a backlog, the gateway gave up,
because it compared the decoded error by its address. `TestRepeatedWriteOutlastsRefusalOfRelay` failed before the fix. It depends on its seed, so a change of timing can make it pass without reaching that case.

Two other fixes failed. Requiring a credit of the leader's link changed nothing. Requiring a new leader made a write take 2.9 s in one of 16 seeds of `TestLeaderWithLongTurnsIsReplacedBesideDemotedFollower`.
