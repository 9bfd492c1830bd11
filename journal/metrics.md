# Metrics without a cost per operation

**Problem.** Operators need request rates and latencies, but a shared histogram costs two contended atomic additions and a clock
read for each operation, on a path that takes a few microseconds. The other options were compared by reasoning, not built.

| Option | Verdict |
| --- | --- |
| A histogram per poller | No contention, but still a clock read per operation, and results finish on other goroutines. |
| Sample whole batches | No cost per operation, but a few samples per second, each of up to 1,024 correlated operations. |
| **Sample by a hash of the batch's time and the operation's ID** | One multiplication and a branch. One operation in 256 gets a wrapper around its callback, so no struct grows. |

Failures are counted exactly, since their path already formats a message. All gauges are read at the time of a scrape.

The first version sampled only where a call starts. Gets had just gained a path without calls, so the read histogram stayed at 0.
The test that scrapes a running node under load found it; a test of the metric names alone had passed.

**Readiness.** A node whose cell has lost its majority can still route everything else, so `/readyz` ignores replicas: otherwise
one dead cell would take its healthy nodes out of a load balancer. `/readyz?replicas` is the stricter check for a restart.

**The status page** is rendered by the server with `html/template`, and a script only swaps in a newer rendering. Keys are thus
escaped in one place, and the page works without the script.
