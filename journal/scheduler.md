# One scheduler for background work, and a window for hot cells

**Problem.** The rate of background work halved whenever the p90 of requests was 20% above its baseline, and rose by 8% otherwise. Any noise therefore held it at its floor, and large scans timed out on a
host that withheld CPU time. A hot cell raised the p99 of its neighbours tenfold and more. The plan was to replace five mechanisms by one `flow.Scheduler`.

**Result.** Three mechanisms are gone: the old rate controller, the quota of hot cells with its field in forwarded requests, and the client's limit of scans. Two are new: the scheduler, and the window of a hot cell.
The others stay, most because a test fails without them. 707 lines were removed and about 770 added, **so the product did not become smaller.**

Real processes ran on eight CPUs of a machine whose load average was 50 to 300. Each figure is one run, and their p99 is only a rough guide. Simulated figures are exact for their seeds.

## Do flushes or collections set the p99?

Three nodes of two cores served 500,000 requests/s for 25 s. A temporary build logged each flush, merge and collection. Each slot of 50 ms was assigned to the first kind that overlapped it on any node.

| Slots with | Share of the time, % | Share of the slowest 1% of writes, % | Write p50, ms |
| --- | --- | --- | --- |
| A collection | 1, 0, 1 | 0, 1, 0 | 20.5, 10.2, 11.3 |
| A merge | 37, 26, 24 | 30, 11, 0 | 19.5, 6.7, 6.7 |
| A flush | 37, 38, 35 | 29, 50, 55 | 17.4, 6.9, 7.2 |
| None | 25, 35, 40 | 42, 39, 45 | 12.3, 5.6, 6.9 |

Collections do not set the p99: a run had one or two. Flushes raise the median by 4 to 40%, but **that they set the p99 is not confirmed.** Slots without any background work had about their share of the slowest writes,
and the generator itself was 14 to 213 ms late at its p99. Flushes and merges were therefore left as they are, and the write p99 of the main job has not changed.

## Each old mechanism, switched off

These are the simulation's tests of overload, feeds and hot cells, at their default seeds.

| Switched off | Effect | Verdict |
| --- | --- | --- |
| Deferred writes | Renewals are late in three of three seeds, three leases expire in one, and a put ends with an unknown outcome. | Kept |
| The pace of feeds | Five tests fail. A feed reads 2.1 s of history in 4 s, instead of over 12 s. | Kept. Its need is in seconds of history, which no rate in bytes expresses. |
| One very large write in each turn | Two cases with 256 KiB lose 10.5% of their capacity, where 10% is allowed. | Kept, on weak evidence |
| The budget of large writes | No test fails. Real processes [collapsed](wide-timing.md) without it, which was not repeated. | Kept |
| The quota of hot cells | The p99 of other cells is 200 ms instead of 5. | Replaced |
| The client's limit of scans | It had no test, and [no measured gain](background-work.md#the-throttle). It was not measured again. | Removed |
| The postponement of flushes; one large retry in 16 ms | No test fails; the p99 beside a stalled cell is 32 ms instead of 5. | Both kept; see the last section |

## The scheduler

| Decision | Reason |
| --- | --- |
| Multiply the rate by target / delay | Noise cancels out. Halving and slow growth turned it into a decline. |
| A floor of a quarter of the cost of requests | It scales with the machine. A share of measured CPU time was not built: it does not see a link that is the limit, as in `TestFlowControlOfGreedyScans`. |
| Classes differ only in their tolerance | Copies get spare capacity first, and both classes keep their floors. |
| Self-clocked fair queueing between flows | A principal with many streams delays and refuses only itself. |
| An unused rate halves in 15 s | Each recurring scan used to start at three times the floor. |

Three nodes of one core served 220,000 requests/s. Each was stopped for 15% of the time, in random periods with a mean of 4 ms. A scan of 250,000 rows recurred every 4 s, and a small one every 100 ms.

| Version | Large scans of four: failed; late | Their median, s | Small scans: p50; p99, ms |
| --- | --- | --- | --- |
| Before, three runs | 3; 3 in each | Failed | 106-121; 734-994 |
| The controller and the queues, with a request costing 256 bytes | 0; 2, twice | 3.2, 4.5 | 54, 66; 201, 246 |
| The same, and reads at nice 5 instead of 10 | 0; 0 and 0; 1 | 3.2, 4.8 | 32, 40; 250, 302 |
| The same, and a request costs 1 KiB | 0; 0, twice | 1.2, 1.4 | 38, 36; 135, 157 |
| The same at nice 10 again | 0; 0, twice | 1.5, 1.5 | 78, 45; 340, 173 |
| Final | 0; 0 | 0.9 | 39; 153 |

The write p99 was 54-252 ms before and 46-207 ms after, and followed the load of the machine. Nice 5 was dropped, because the simulated scans of an idle cluster were about 4% slower with it, and the real ones did not need it.

| Simulation | Before | After |
| --- | --- | --- |
| Scans beside periodic stops, MiB/s | 1.0-2.2 in three seeds | 3.8-79 in six seeds, with the same p99 |
| 48 greedy scans beside 70% load, MB in 5 s | 27 | 90-138 in three seeds |
| Their factor on the write p99 | 1.11 | 1.24-1.37 |

**Two wrong guesses.** The first of those rows stayed at 1.5-4 MiB/s in most seeds. We first blamed the symmetric bounds of the factor, and then a baseline that rises too slowly. Changing either only raised the p99 beside greedy scans.
A trace showed the cause: three nodes send too few pings for a measurement in each interval, and an interval without one allowed a decline but no growth. Pings now restrain a rate only while they are late.

**Older history after a repair.** One of three one-core nodes lost its disk beside 150,000 requests/s.

| Version | MiB in each second |
| --- | --- |
| Before | 7-9 for 4 s, and 71 after 11 s; 6-16 for all 14 s |
| After | 77-80 from the third second; 34-57 for 3 s and then 70-74; 36-83, with a median of 76 |

That is about three quarters of the fixed limit of a copy, 100 MiB/s on such a node, and far below half of the disk's 970 MB/s. The p99 of each second was mostly 15-27 ms in both versions.

## Hot cells

The neighbours wait behind the hot cell's uncommitted entries: 64 puts of 8 KiB to two followers occupy the simulated link for 40 ms. The quota acted at the gateways, by refusals, and only after 2 s of overload, so never on a closed loop.
The leader sees the writes of all gateways, and already has a queue for each cell. It now bounds the uncommitted bytes by a delay target.

| Simulation: put p99 of the others, ms; hot puts/s | A closed loop beside light neighbours | Overload beside busy neighbours |
| --- | --- | --- |
| The quota | 60-70; 1,470-1,570 | 5.2; 260 |
| Four entries, 1.5 times the baseline | 9.2; not recorded | 11.9, which fails its test; 963 |
| Two entries, 1.5 times | 5.5-6.0; 980-1,010 | 7.6-8.5; 880-940 |
| Four entries, 4 times, and the quota too | 20-21; 1,200 | 5.2-5.5; 216-316 |
| **1.25 to 4 times, by the share of the others** | **14-16; 1,500-1,570, and 1,180 in one seed of six** | **7.3-8.5; 814-856** |

Without the hot cell that p99 is about 3 and 4.8 ms. In `bench-hot-cell` on three nodes of two cores, at 1.5 times the capacity, it is 11-17 ms:

| Steady p99 of the others, ms; hot goodput as a share of the capacity, % | 2 KiB | 128 bytes |
| --- | --- | --- |
| The quota | 164, 132; 73, 86 | 81, 227, 174; 105, 123, 109 |
| Two entries, 1.5 times | 28; 34 | 39; 38 |
| Four entries, 4 times, and the quota too | 34; **4** | 69, 46; 143, 55 |
| By the share of the others | 79, 32; 89, 72 | 38, 67; 85, 82 |
| Final | 41; 86 | **255**; 77 |

- **One run with small values shows no gain.** Both clients use the same node, so the others probably wait in its client loop, behind up to 100 ms of admitted requests. That was not traced.
- **A low target costs most of the rate** on real processes, because a batch passes the stages of a commit in turn. The target is therefore low only if the neighbours write much.
- **Keeping the quota too was worst.** The window made the cell count as overloaded, and the quota then halved a rate that was already limited.
- **The first window limited nothing.** A group counts an entry as uncommitted only once it has collected it, so one call proposed the whole queue.
- **One measurement was too little for the baseline.** Earlier entries were still in the queues, and two seeds of six kept a baseline of twice the true one.
- **Rounding entries down** to the window gained nothing, and cost a quarter of the hot rate in half of the seeds.

A closed loop of 2,000 checked requests to one range ran for 24 s beside the mix, while each of three nodes was paused and then killed. No request failed, no answer was wrong, and `verify` found no mismatch.

**A remaining risk.** Beside busy neighbours, a limited cell has about 60% of its capacity. A load between that and the full capacity, which a burst has once made hot, stays limited until it falls. [An independent test](#an-independent-test) has confirmed that, and reduced it.

## Overload with values of 256 KiB

`TestFlowControlUnderOverload/262144B_at_2x` **is not fixed.** Before this change, seeds 19 and 39 of 40 failed. Their goodput of 66 and 65 puts/s is the usual one, but their initial capacity is 74 and 75, against a mean of 69.
At 1294fa0c and at its parent, seeds 16, 19, 21 and 39 fail, with identical figures. Seed 16 has one unknown outcome.

| Seeds 19 to 40 | Mean goodput, puts/s | Lowest share of the initial capacity, % | Failed seeds |
| --- | --- | --- | --- |
| No budget of large writes | 66.5 | 86.5 | 3 |
| Any refusal postpones flushes | 67.0 | 87.8 | 3 |
| The same, and a full queue refills at 250% instead of 150% | 67.0 | 90.3 | 1, for late refusals |
| No scheduled flush at all, as a bound | 67.7 | 91.7 | 0 |

No scheduling of flushes can therefore gain more than 2%. The initial capacity is measured for 2 s with 16 puts in flight, so one put changes it by 0.7%. A longer reference would be a change of the test, and needs an independent review.

## The saturated rate

Three one-core nodes served 386,000 and 303,000 requests/s before, and 331,000 and 298,000 after, alternately. That noise hides any cost. The new work is a few comparisons for each entry, and one atomic addition for each replica and tick.

## Not built

- Uploads to the archive have a lower kernel priority, and do not pass the scheduler.
- A replay of a feed keeps its pace, and so its effect on the p99. In one pair of runs on one-core nodes, the write p99 went from 26 to 46 ms before, and from 42 to 47 ms after, at gains of 3.9 and 5.6 s/s. The noise exceeds that difference.
- Hot reads have no limit of their own.

## An independent test

### A hot cell after a burst

In the simulation, one cell took a steady rate of 8 KiB puts, 5,000/s for 1 s, and the steady rate again. Its capacity is about 1,400/s. The figures are from 4 s after the burst, in one seed.

| Other requests/s | Steady puts/s | Before: refused, %; p50, ms | After |
| --- | --- | --- | --- |
| 100 | 700-1,300 | 0; 3-9 | 0; 3-9 |
| 1,500 | 700 | 0; 4 | 0; 4 |
| 1,500 | 900 | 0; 6 | **10; 222** |
| 1,500 | 1,100 | 0; 8 | **22; 289** |
| 1,500 | 1,300 | 0; 16 | **36; 321** |

The low target held the cell at 825 puts/s, which sustained the queue that kept the limit. The leader cannot compute the demand, because the gateways refuse the excess. It now tries the highest target at growing intervals.
The next table has a burst of 3 s, and figures from 12-13 s after it.

| Option | Result |
| --- | --- |
| The highest target for 2 s | 900 puts/s recover. At 1,100, the queue fell from 230 to 130 puts, and the 2 s ended. |
| Extended while the queue shrinks | 1,100 still fail. |
| Twice that target | 1,100 recover in four seeds beside 750 puts/s, but not beside 1,500 mixed requests/s. The cell there served only 1,080/s at a commit time of 20 ms, which was not traced. 1,300 fail. |
| **The highest target, extended, and a drained queue ends the limit** | 1,100 recover in six of six seeds beside 750 puts/s. The other two cases were not repeated, and count as open. |

The cost is that a lasting overload raises the p99 of the neighbours for about 2 s in each minute. A limited cell at twice its capacity split in 44 ms in three seeds, with no unknown outcome or wrong answer.

### The failing seeds with 256 KiB

**Seed 16 was a bug of the product.** A gateway [left a backlogged relay](overdue-leaders.md#an-independent-test), and gave up at the refusal of the next attempt. It is fixed, and 37 of 40 seeds pass.

**In seeds 19, 21 and 39, the reference is at fault.** These are the puts/s of the reference's own closed loop in consecutive periods of 2 s. The test uses only the first.

| Seed | Periods | Mean of the later five | Goodput under overload |
| --- | --- | --- | --- |
| 19 | 73.5, 68, 69.5, 69, 73.5, 59 | 67.8 | 66 |
| 21 | 72.5, 67, 67.5, 57.5, 63, 63 | 63.6 | 64 |
| 39 | 75, 58, 63, 66, 71.5, 63.5 | 64.4 | 65 |

The closed loop misses the bound of 10% against its own first period in 8 of those 15 periods. The test is unchanged. A reference of 12 s, or a constant of about 60 puts/s, would still detect a regression of both clusters.

### Background work on real processes

Three nodes shared six CPUs of a machine with a load average near 190, with 500,000 keys. The versions alternated twice, and compiles disturbed the last run. No request failed.

| Seconds: idle; beside 20,000 requests/s | 0.5 | 6b569b1b |
| --- | --- | --- |
| Scan | 1.97, 0.70; 1.19, 1.20 | 0.70, 1.73; 0.97, 0.91 |
| Backup | 0.29, 0.54; 0.51, 0.61 | 0.43, 1.71; 0.73, 1.20 |
| Import | 0.30, 0.68; 0.77, 0.46 | 0.49, 0.66; 0.35, 0.90 |

200 parallel scans read 4.7 and 6.0 million rows/s on the idle 0.5, and 5.3 and 3.6 million now. Beside the load, the write p99 was 122 and 60 ms, and is 161 and 47 ms. None failed.
That noise hides any difference below a factor of two. **Backups were slower in both pairs,** which needs a quiet machine.

A single saturated cell served 119,000 and 89,000 writes/s on 0.5, and 95,000 and 104,000 now, in runs of 10 s. It split in three of them. With 40,000 requests in flight, both versions failed some: 60,668 and 1,191; 333 and 25,460.

**Uploads still do not pass the scheduler.** A table of 8 MiB in `Scans` would stop feeds for its whole deficit, and in `Copies` it would delay repairs. A third queue needs a floor above the rate of writes, or the archive falls behind.
