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
- Unary calls and `Batch` do not pass a poller, so only the bounds of each connection and cell apply to them.
- With 4-core nodes, twice the peak rate is more than the generator can offer from the remaining 20 cores.

## Against the measured peak

With the peak of a closed loop as the reference, twice that load gives a goodput of 75% and 77% (2805e7e). In the run without steal it rose from 0.8M to 1.0M/s within 8 s, probably
as the clients used up their bursts of retries. A refusal waits for the poller's round, which is about as long as the work that its bound admits. Shorter rounds were not built.
