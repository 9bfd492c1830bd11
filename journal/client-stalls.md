# The Go client after a stall

## The problem

Three one-core nodes served the main job at 530,000 requests/s, 65% of their peak, to 87 clients in one process with three cores. After a pause of all nodes for 3 s,
goodput stayed at about zero for the remaining 17 s, although the nodes were idle. `handleTimer` took 69% of the generator's CPU time, and 40% went to `expireCalls` alone.

Four things sustained the stall:

1. Each tick read every waiting call to find the expired ones, at one cache miss each.
2. Each failure formatted one or two errors and allocated a result, and its call never returned to the pool.
3. Calls below 2 KiB bypassed the send window, so the whole backlog went to the first node that answered, and returned as refusals and retries.
4. Submitters and timers ran for whole time slices, while each reader of responses yielded after every turn.

## What each step gained

These are single runs of `make bench-stall`, each with the steps above it. Other work shared the machine, and two runs of one version often differed tenfold in their failures.

| Step | Generator cores | Failed requests | Goodput after the pause |
| --- | --- | --- | --- |
| 14cca3b | 3 | 9.8M in 20 s | None |
| Chunked queues with inline deadlines, shared errors, a window for small calls, and slow start | 3 | 3.3M and 2.9M | Fell to 84,000 and 46,000/s again; the nodes used 0.1-0.3 cores |
| A yield after 64 calls that wait or fail | 3; 4 | 0.26M; 0.25M, 1.4M and 0.07M | Mostly above the offered rate from the second or third second |
| A bounded decrease per round, and additive growth | 4 | 0.56M and 0.12M; none with the data on tmpfs, in a quiet minute | The same. No gain could be told from the noise. |

The first step has four parts, which were not measured separately. The last step stayed because windows of equal clients had differed fifteenfold, and the smallest ones shed their backlogs
while the others drained. They still differ fivefold.

## Decisions

**One queue for order and expiry.** A heap by deadline would make a call with a long timeout wait behind all shorter ones. A timing wheel would cost every successful call an insertion and a removal.
`callQueue` keeps the order of arrival, and skips each chunk of 256 whose earliest deadline is in the future. Attempts in flight are still scanned, because the window now bounds them.

**Oldest first, unless that is nearly too late.** Newest first gives new calls a normal latency at once, but by calculation it fails about half of the calls of a 3 s pause, which all fit
their timeout of 5 s in order of arrival. Oldest first collapses once the queue is as long as the timeout. The queue switches at that point.

**Throttled calls keep their order.** At first their queue switched too. Beside a stalled cell its oldest call is always about to time out, and its newest is one that the same cell
has just refused again, so a call that a healthy cell had refused once never got another attempt. Six nodes served 15,000 puts/s of one client. All were paused for 2 s, and two stayed
paused, which stalled the cells of 60% of the puts. Of the other puts, 19,600, 9,800 and 8,800 failed, in alternation with 660, 1,960 and 550 for the client of 14cca3b. In order of arrival,
3,580, 790 and 610 failed. The suspect had been the window, which the stalled calls do fill, but for only about 600 ms, until it has doubled.

**The generator had the same fault.** When it lacked CPU time, it fell behind until its requests had no time left. It now fails an arrival that is 2.5 s late without building it.

## What failed

- Stronger additive growth (12 KiB per round, at most an eighth, with a multiplicative part of 1/32) gave 0.11M, 0.39M and 0.55M failures, against 0.46M, 0.31M and 0.36M in alternating runs.
- Garbage collection was suspected of the dips at five times the peak. A trace showed no collection during the traffic. One of 1.1 s does follow a pause, since a waiting request holds about 1 KB.
- Shedding compared the backlog with the service of the last 500 ms alone, and counted the time of an outage. One slow period then failed a backlog that could have succeeded.

## A review

While the backlog of a pause drained, up to several percent of the requests still failed. A review found two causes.

**The switch to the newest call sustained itself.** While the newest calls were served, the second oldest became late too. In a model of a 4.1 s stall, 200 late calls made 5,199 expire.
Late calls now go last, and all others keep their order. A call is late once less than 100 ms remain for its attempt, instead of 500 ms.

**Clients with small windows shed backlogs that the nodes could have served** seconds later. An outage now postpones shedding by three times its length.

Three one-core nodes were paused for 3 s, in runs of 11-12 s with 7M requests.

| Variant | Failed requests, thousands: shared machine, 600,000/s | Quiet machine, 640,000/s |
| --- | --- | --- |
| dceeeacf | 837 | |
| Late calls go last, and the [cheaper generator](generator-loops.md) | 503, 23 | 1, 83, 253 |
| That, and lagging windows grow four times as fast | 96, 90 | 32, 83, 130 |
| The second row, and shedding postponed | 386, 13, in alternation with 582, 424 for the second row, at load averages near 30 | Not run |

The faster growth gained nothing. The commit "Let the send window of a lagging client grow faster after an outage" has it.

## What remains

The windows of equal clients still differ. A node that shared its queue equally among connections would end that.
