# Overload

## Problem

`make bench-overload` offered 1.4M requests/s to three nodes of 2 cores. Goodput fell to 313,000/s. The bounds that existed were per
connection and per cell, and their sum was several seconds of work. Clients took the silence of their node for a failure, failed over, and
sent everything again; refused operations were repeated too, each after it had cost a decode, a route and a queue.

## Options

| Option | Assessment |
| --- | --- |
| Stop reading, and let TCP push back | Costs nothing, but the queue moves to the client, where it is unbounded for an open-loop caller, and refusals are not prompt. It remains the bound of one connection. |
| A node-wide count in the gateway | Existed at first. Its counter moved between cores for each operation ([pacing.md](pacing.md#what-failed)), and it refused only after the expensive part. |
| A count per poller, checked once per request | Chosen. Beyond 24,576 unanswered operations, about 100 ms of work, a poller decodes only the IDs of a request and refuses all of them. |
| A retry budget in the client | Chosen as well. After a burst, a client repeats one refused operation per ten successes, or per 10 ms. |

With both, the same load gave a goodput of 973,000/s, a median of about 90 ms, 1.7 GiB per node and no election. These are single runs,
and the two changes were not timed separately.

## The size of the burst

The first burst was 2,048 retries. That was a mistake: while one of three nodes restarts at 640,000 requests/s, the others are overloaded for
a few seconds, and requests that would have succeeded late now failed. Three alternating runs each:

| Burst | Failed requests in a graceful restart | Goodput of 2M/s offered, thousands | Refusal p99, ms |
| --- | --- | --- | --- |
| 2,048 | 143,624, 96,487, 56,097 | 925, 884, 913 | 59, 45, 40 |
| 65,536 (chosen) | 0, 0, 0 | 871, 905, 1,008 | 123, 67, 229 |

The price falls on the client: while it spends the burst, the generator sent up to 1.6 s late, and the worst second had a goodput of 718,000.

## Consequences

- A shared bound lets one cause starve everything. Calls that wait for an unavailable cell are therefore limited to 8 MiB, a third of
  the bound, and a client that reads no responses gives up its slots as soon as they finish.
- Unary calls and `Batch` do not pass a poller, so this bound does not apply to them.
- With 4-core nodes, twice the peak rate is more than the generator can offer from the remaining 20 cores.

## Against the measured peak

With the peak of a closed loop as the reference, twice that load gives a goodput of 75% and 77% (2805e7e). In the run without steal it rose from 0.8M to 1.0M/s within 8 s, probably
as the clients used up their bursts of retries. A refusal waits for the poller's round, which is about as long as the work that its bound admits. Shorter rounds were not built.

## Admission by queue delay

The bounds above count operations, and for puts their sum was still many seconds of work. In `TestFlowControlUnderOverload`, goodput fell to 5-35% of the
capacity, four of nine cases had elections, and none had recovered 2 s after the end. [The manual](../docs/overload.md) describes the design.

A fixed latency target of a few ms was ruled out: at the required peak on 12 machines, the network alone causes a median of 110 ms and a p99 of 350 ms. The
window instead compares the queue with what was served recently. Only one small request in 16 is counted, because a counter for every operation had already
proved too costly.

### The gain of each mechanism

These are simulation runs of 33c79cc with seed 1, each with one mechanism removed.

| Removed | Goodput in the nine cases, % | Refusal p99, ms | Other effect |
| --- | --- | --- | --- |
| Nothing | 92-100 | 0.5-1.4 | Other cells have a put p99 of 4.7 ms beside a hot cell, and 4.5 beside a stalled one; about 4 before. |
| The windows | 0-67, and once 103 | Up to 6,115 | |
| Pacing while shedding | 90-100 | Up to 94 | It matters only at 256 KiB. At 8 KiB it costs about 5 points. |
| Sending forwards from the loop while saturated | 94-100 | Up to 154 | |
| The quota of a hot cell | | | Over 1% of the puts to other cells fail. |
| One large retry per 16 ms | | | Other cells have a put p99 of 27 ms beside a stalled one. |

With seeds 1 to 5, 54 of 55 cases pass; one has a refusal p99 of 54 ms. In the first 5 s of a hot cell, 265 of 7,539 other requests are still refused.

Link credits were measured in `TestBackloggedLinkIsBypassedUntilItAnswers`. Without them, 5,000 requests caused 8,702 sends on the stalled link, and all were
pending. With them, it gets fewer than 600, and none fails. They were not measured on a real collapsed link.

The client's window, its paced failover and the dropping of expired writes were not timed separately.

### Real processes

`put-overload`, alternated three times. The manual has the command and all later figures.

| Value, load | Goodput before; after, % | p99 2 s after the end, before; after, ms |
| --- | --- | --- |
| 128 B, 4x | 54, 60, 69; 84, 88, 86 | 42, 36, 43; 39, 68, 38 |
| 8 KiB, 4x | 52, 79, 102; 84, 95, 83 | 7,999, 7,507, 8,480; 20, 17, 17 |
| 256 KiB, 4x | 53, 66, 80; 78, 85, 104 | 7,040, 9,449, 9,448; 16, 16, 8 |
| 8 KiB, 10x | 59, 99, 95; 89, 100, 96 | 5,859, 7,757, 6,573; 17, 11, 17 |
| 256 KiB, 10x | 86, 103, 80; 87, 88, 93 | 9,395, 8,134, 9,494; 10, 14, 13 |

The closed loop of the main workload on 2-core nodes, as the mean of two clusters, gave 954, 1,247 and 1,439 thousand requests/s before, and 935, 1,312 and 1,470 after.
The first pair had much steal. An earlier series, beside the overload runs, gave 976, 1,344 and 1,366 before, and 1,257, 1,341 and 1,278 after. Neither shows a
difference beyond the noise. The outage after SIGKILL was 73, 68 and 64 ms before, and 62, 51 and 43 after. No request failed in a graceful restart or on the hot key.

### What failed

- **Tolerating a burst** for 100 ms, as CoDel does, admits a second of work at 10x, and goodput at 128 B stayed at 7%. With 20 ms it was 50-92%. Only the batch
  that reaches the limit is now admitted whole. Callers that do not retry get a floor of 12 MiB instead.
- **Exempting every fast cell** from the window of the node let 24 cells overshoot together. Exempt requests now share an eighth of the queue.
- **Halving the window while shedding** gained no goodput, and would shrink it without end on a network slower than that half.
- **Pacing at 112%** of the service rate refilled the queue too slowly: 87-94% at 128 B. It is 150%.
- **A quota at each gateway alone** missed the gateway on the leader, whose writes need no forwarding and so never queue. The p99 of other cells was 7-54 ms.
  Forwarded writes now carry the quota.
- **Returning link credits when a peer goes silent** was dropped before it was measured: a flapping link would get a new backlog each time.
- **Tuning for 256 KiB** moved nothing: every setting gave 54-61 puts/s. The reference was wrong. The closed loop reaches 62-69 in its 2 s on a new cluster, but
  56-60 at the time of the overload. With seed 1, 90% of the initial 66 puts/s is above every closed loop at that time: 53-58 with 4 to 48 puts in flight, and 53-56 with
  16 to 48 and the windows disabled. The mean of a closed loop before and one after was the next reference, but damage from the overload could lower it. The test now
  requires 95% of a closed loop on a control cluster of the same age. That cluster shares any regression, so the test also requires 80% of the initial capacity.

### Light clients and hot cells with real processes

The causes were traced in single rehearsals on a shared machine.

- **A light client waits in the node.** A probe without retries had the same p99 as the Go client (893 and 1,006 ms at 8 KiB), and 2% of it was refused. With the
  limit of a shedding queue divided by 1, 6 and 20, its median was 252, 58 and 27 ms, and the client's p99 1,006, 138 and 197 ms. At 20, goodput fell to 64%.
- **At 128 B that limit changed little** (713, 610 and 866 ms). The guess was the round of the poller, which reads up to 1 MiB from each socket. One read per
  round alone changed the p99 from 547 to 443 ms at 128 B, from 992 to 731 at 8 KiB, and from 397 to 450 at 256 KiB, which is within the noise.
- **A hot cell gets no quota.** A trace of each period showed a queue of at most 17 MB, which is the limit of a stream, and about 50 MB served. The window was
  therefore not congested. Counting a queue of 15 MiB as overload lowered the p99 of other cells from 224 and 212 ms to 31. The first version ended its quota after
  one period, in which nothing had been refused, and gave 81 ms.
- **Goodput has no confirmed cause.** The capacity of one binary ranged from 5,745 to 24,105 puts/s at 8 KiB, and single seconds of one overload from 4,401 to
  20,256. The nodes spent about two thirds of their time in the kernel while their memory grew. The poller, which receives the refused values, had 17% of a profile.
- One rehearsal had 9 changes of leader, and three had a p99 of 3 to 5 s after the overload. Six runs with a trace in the client reproduced neither.

Commit 5277258 has three variants: the quota (aa21041), one read per round (3ab79b5) and the divisor of 6. Commit 1b16a53 removes them. The two were alternated
three times at 4x on an otherwise idle machine.

| Without; with the variants | p99 of the light client or the other cells, ms | Refusal p99 of the node, ms | Goodput |
| --- | --- | --- | --- |
| 128 B | 532, 372, 461; 311, 326, 173 | 210, 69, 105; 106, 128, 51 | 68, 94, 71; 121, 84, 82% |
| 8 KiB | 1,349, 2,327, 589; 216, 243, 214 | 114, 425, 85; 123, 45, 49 | 151, 111, 79; 131, 82, 97% |
| 256 KiB | 1,411, 961, 1,186; 263, 186, 166 | 371, 166, 85; 30, 58, 37 | 53, 88, 112; 103, 84, 92% |
| Hot cell, 8 KiB | 102, 90, 127; 25, 22, 28 | | 17,972, 17,463, 17,880; 2,457, 2,921, 2,658/s |
| Hot cell, 128 B | 78, 75, 87; 86, 81, 83 | | 392, 392, 333; 350, 352, 342 thousand/s |

The first run with the variants had only 24-48% of their later capacity, which inflates its percentages. The variants were removed although they lower latency:

- Neither the light client nor the other cells come within twice their earlier p99.
- The quota costs the hot cell 85% of its goodput. In a rehearsal, a closed loop of 4,000 puts to that cell had 416,343 failures with it. It had 81,545 without
  it; in a repeat, these came from the limit of unflushed history.
- A queue of 50 ms would shrink to its floor wherever a write takes longer than that, and it refuses more during a graceful restart. Neither case was measured.
  It needs a lower bound from the latency without load.

### What remains

- The client waits for 2 s before it refuses locally, because until then overload looks like a finite burst. Its callers do not see refusals within 50 ms.
- A light client is admitted, but waits in the same queues. Protecting its latency needs priorities in the event loops.
- On a node with fewer than 8 cores, a steady write latency above 300 ms shrinks the window to its floor.

## The exact rules of admission

The first node that an operation reaches in the region of its cell decides. It measures the bytes in progress and the bytes served, for each cell
and for the whole node, and separately for reads and writes. It refuses an operation if the queue holds more than was served in the last 300 ms.

| Operations | Never refused for their delay below |
| --- | --- |
| From frame connections, which the Go client uses, on a node with fewer than 8 cores | 256 KiB or 8 operations in progress |
| The same on a larger node | 12 MiB |
| Unary calls, `Batch`, gRPC streams, the etcd API, and operations from other regions | 12 MiB |

An operation counts as its keys and value plus 256 bytes. Gets from frame connections are instead bounded by [their number](../docs/protocol.md#admission), and `WriteRows` is
throttled as background work.

- **Fairness.** A principal that holds less than half of an equal share is still admitted, and displaces the others. Without TLS, each stream counts as a principal.
  Its operations wait in the same queues as all others, so only a [rate limit](../docs/security.md) on the greedy principal protects their latency.
- **Deferred writes.** Once the node and a cell both hold more than 300 ms of writes, further unary, `Batch` and etcd writes to that cell wait before their admission. Cells and principals take turns,
  and none starts while its cell has about 12,000 writes in progress.
  They are refused above 12 MiB of such writes on the node, and when less than 1 s and half of their timeout remain.
- **Renewals of leases** pass the deferred writes, but wait behind the admitted ones while their TTLs run. A slow node can take seconds for 12 MiB from streams or other regions, so [leases can expire](../README.md#known-issues). So can they on nodes that share one core.
- **A stalled cell** holds only its own window. While it serves nothing, each node retries one write of 4 KiB or more per 16 ms.
- **A hot cell** that has been overloaded for 2 s gets a quota while it delays other cells. The quota stays above an eighth of what the cell can serve, and ends when
  its load falls below that capacity. One connection cannot cause a quota on a cell that serves more than 16 MiB in 300 ms.
- **A slow link.** Once a peer has answered nothing that was sent in the last 500 ms (1 s between regions), and about 250 operations wait for it, it gets only one per
  100 ms. Another replica of the cell relays the rest. A timeout does not reopen the link; only an answer does. Within a region, writes already take that
  relay once the peer has answered nothing for 100 ms and eight typical commits, unless the relay is late too.
- **An unreachable region.** About 250 operations from frame connections wait for it on each client loop. The others are refused at once as `UNAVAILABLE`, with a
  `retry_after_ms` of 1,000, or 250 in the first second of the silence. They wait in their client, and leave the node's retries to its own region.
