# Whole transactions in every snapshot

## Problem

A transaction across cells has one revision R, but its cells report independently, and all but its home learn R after they have passed it. So a cut can have
one cell above R and another below, and a position can be reported before a write below it is applied. Cuts must still never wait for a cell, never lower
a position, and never change.

## The view of a cut

| Option | Result |
| --- | --- |
| Hold each position below the open intents of its cell | A lost home makes healthy cells lag. The model fails `cut progress` at seed 23. |
| Read declared keys at the lowest declared position | One silent cell freezes all. `cut progress`, seed 0. |
| Lower the positions of declared ranges to a horizon, and refuse a straggler at those cuts | Atomic, but holds reported writes back, and some cuts can never be read for some range. Not built. |
| A horizon, but a straggler is read at its report | `atomicity`, seed 2. |
| **Keep the positions, and add a horizon as a second view** | Chosen. A read at the horizon is a read as of a time, so it needed no new mechanism in a cell. |

The randomized model has four keys in three or four cells, with lost, duplicated and reordered messages, crashes of coordinators, isolation, clock jumps, flushes,
splits and declarations during the run. With this design, 20,000 seeds had no violation: 77,448 decisions, and 652,407 snapshots, of which 129,810 were cuts with a straggler.
It showed that a declaration needs two rules:

- The horizon must rise to the positions that the new prefix had. Otherwise a write leaves the next cut, and a change feed repeats it (seed 10).
- A transaction must be above the horizon at the declaration of each of its prefixes. Otherwise lagging cells can commit it inside an earlier cut, for the keys
  that were declared first and not for the others (seed 475). The plan was the highest position of all cells. That is not needed, because each part is above
  the reports of its own cell anyway, and one region with a fast clock would have had every `after_revision` refused.

Of 24 broken variants, 23 failed within 5,000 seeds. The last, a horizon that may fall, was equivalent to the design in that model, whose first rule applied at every cut.

A cut stores the declared ranges with its horizon. The alternative, a first cut number in each rule, is smaller. But a node with an older directory would
then read a new cut as reported, without an error, and so would every node after a recovery of the root that lost the rule.

## Idle cells

An idle declared cell holds back the horizon until its next advance entry. Three local nodes on a busy machine, with 192 idle cells, all declared:

| Advance interval | From a transaction to the seal of its cut, of 10: median, maximum | CPU of a node, three samples |
| --- | --- | --- |
| 1 s | 574 ms, 943 ms | 3.0%, 2.7%, 2.6% of a core |
| **100 ms, in declared cells only** | 82 ms, 108 ms | 7.1%, 8.4%, 8.3% |

That interval is also the cut lag of the main job with all keys declared, because some of its cells get few writes. A loop that has proposed a write in the last 10 ms now uses 50 ms, which is one tick.
In three alternating pairs at 920,000 requests/s on 96 cells, the p99 fell from 87, 79 and 84 ms to 65, 65 and 61 ms. The nodes used 64.0 to 64.6 s of CPU before, and 62.9 to 64.6 s after.
One short run with 50 ms for all declared cells had 44 ms, but that would double the advances of an idle cluster. Less than a tick would need a timer for each loop.

## Late versions

Files divide versions by the revision at which they were applied, and record how far they are resolved. Three things were wrong or slow in the prototype:

- It sorted a whole delta or segment for each page of changes. Searching from `After - maxDelay` instead would pass over a second of entries for each page after one
  dead coordinator, until the next flush. A segment now lists its late entries, in 24 bytes each. The applied revision of any entry is then known, so the search and
  the hint work as before. A page makes one more pass over a file only if it overlaps an unresolved span.
- The writer of a delta omits versions at or below its start, which trims copied files. That would drop late versions, so a delta records how far below its start they reach.
- A replica that keeps its own files and copies only later ones can end with an unresolved head, followed by a gap that the peer has collected. A pin in that span
  would expire on this replica alone. It copies the whole checkpoint in that case.

## Watches beside a key in doubt

The watches of a cell share one read of the hull of their ranges, which one key in doubt would stop for all. One read for each watch would multiply the polls by
their number. The shared read is instead divided in three at that key, and tries to reunite every 2 s.

## What the transfer load found

No divided or repeated transaction. It did raise the log rate of one simulated cell above what a move between regions could follow: with an allowance of 1 KiB of
retained log, each copy was obsolete before its last round trip, and three learners copied for 30 s. The log of the last second now stays during a copy.

Its new schedules also caused a false alarm. The checker took two unknown puts with the same condition for interchangeable, although only the expiry of the second
explained an absent key.

## The exact rules of the horizon

| Event | Effect |
| --- | --- |
| A declared cell is idle | It raises its position every 100 ms instead of every second, so a write to another one takes up to that long to appear. That costs about 0.03% of a core for each replica. On a node that is busy with other writes, the interval is 50 ms. |
| A declared cell is in another region | Writes appear after the delay of its reports. |
| A declared cell falls silent | Cuts continue. The horizon pauses for up to 2 s, and then passes that cell. One that stays 1.9 s behind keeps all declared prefixes 1.9 s behind. |
| The horizon is above the position of a cell | The cut includes the writes of that cell through the horizon, although they were not reported. The root never waits for them; their readers do. |
| A prefix is declared | The horizon rises to the highest position that the prefix had. Its transactions get revisions above every earlier horizon. |
| A cell is [recovered](../docs/recovery.md#lost-intervals) | A read of its declared keys at a cut whose horizon is in the lost interval fails as expired. `--as-reported` reads them if their reported position was kept. |
| The root is recovered | The horizon continues from the last kept cut. A declaration survives if any reachable node knows it. Otherwise declare the prefix again; the cuts until then can divide its transactions. |

A declaration cannot be withdrawn, and its rule can be deleted only if a shorter prefix is declared too. A declared prefix has at most 128 bytes.
A [key group](../docs/transactions.md#key-groups) is declared whole or not at all: a rule that would leave a part of one declared is invalid.
A cell that is cut off may still use a dissolved group. In a cluster that has ever had key groups, a new declaration therefore waits until the cells of its prefix
have the current groups and a cut holds their earlier transactions. It is refused, without effect, while one of them is unreachable.

The outcome writes a *late version*, whose revision is below that of its cell. A flush never waits for it. Each history file records its resolved revision, and a read
continues into later files until one is resolved through its position. A window or a pin keeps those files too, so a long doubt delays the collection of its cell.
