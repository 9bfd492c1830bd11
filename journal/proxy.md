# A proxy for other languages

## Problem

Only Go programs had batching, routes, failover and safe retries. A correct Python client needed 180 lines of protocol logic, and the Node.js example took 4.1 s for each write
while its first node was paused. Unary gRPC also costs a node several times as much CPU as the batched stream.

## Where the logic lives

| Option | Verdict |
| --- | --- |
| A proxy on the public methods of the Go client | Rejected on paper. It would convert every message twice, and lose each field that the Go types lack: the caller's request ID, the pages of a scan, `queued`. |
| A proxy that forwards gRPC calls, and retries them itself | Rejected on paper. It is the second copy of the logic, and batches nothing. |
| `client.Relay`: the client's own loops, with requests and responses of the API | Chosen. Each resumable stream of the client now passes its responses to a callback, and the Go iterators convert them. |

The client reads a large scan from several nodes, and the stream of each ends with an empty `next_key`. A caller of the proxy would have taken that for the end of the scan, and resumed
nothing after a restart. `readScan` and `readDiff` now fill it in. `TestProxyAnswersLikeNode` sends about 40 requests to a node and to a proxy, and compares the answers.

Three things must not be dropped in translation, because a write would then take effect without its condition: unknown fields, the headers of a fence without its field, and unknown
`cutline-` headers. All three are refused. A grant with the caller's request ID gets no region from the proxy, because a restarted proxy could select another one, and create a second lease.

Administrative services are refused. Their calls in the Go client have several steps, or concern one particular node, and the command line has them all.

## Who revokes a lease

Revoking whenever a stream ends looked right, and is wrong for a stop of the proxy: the next holder could start before the previous one has read the end of its stream. So only an end by the caller
revokes. The price is that a restart of the proxy makes its locks unavailable for up to one TTL.

A paused caller keeps its stream open, so the proxy would renew its lock forever. gRPC pings close its connection; with SIGSTOP, the lock was free after 29 s. The TTL is not that limit,
because a connection carries locks with different TTLs, and some gRPC libraries answer pings only on a busy event loop. A paused proxy can end nothing, so each response has `remaining_ms`.
With all nodes paused, the stream of a lock with a TTL of 5 s ended 4.5 s after the start of its last renewal.

## Memory

gRPC buffers a request before a handler can refuse it, and queues a response without a limit. A semaphore around the decoding was the first plan, but a paused caller in the middle of a message
would hold its slots. The server of a node already counts both from the frames of each connection, so `grpcapi.BoundedServer` now shares that code.

A watch cannot wait with an update in hand, because 1,000 watches of a value of 1 MiB would hold 1 GiB. An overflowing watch ends at the node, and starts again from its token. Reading the first version showed two faults:

- All suspended watches started again whenever the queue drained, and the node would send most updates again and again. Now eight start at a time.
- The accounts of a node end a stream as soon as its connection exceeds its share, which a burst does even if the caller reads. The proxy now waits for up to 5 s.

| Flood, with values of 1 MiB | Refused | Last refusal | Duration | Peak resident MiB, two runs |
| --- | --- | --- | --- | --- |
| 500 puts | 437 | 0.3 s | 0.7-1.0 s | 205, 159 |
| 2,000 gets | 1,398-1,480 | 3.5 s | 3.6-3.7 s | 358, 354 |
| 200 scans whose callers stall for 3 s | 136 | 0.5 s | 11-13 s | 530, 527 |
| 1,000 streams with one watch | 0 | | 4.1-4.6 s | 740, 725 |
| One stalled stream with 1,000 watches | 0 | | 6.9-8.0 s | 152, 154 |

The size of a get is known only from its result, so those refusals are late, and the nodes have done the work.

### One account for all limits

The limits were independent, and added up to about 2 GiB, while the manifest allows 1 GiB. Unsent scan pages had no limit of their own, although a scan that has sent its last page holds no slot.
They are now children of one `flow.Account` of half the available memory, and a slot counts as its flow-control window. The collector gets 85% of the limit of the control group, as in a node.

The flood is that of `TestProxyStaysWithinMemoryLimitUnderCombinedFloods`. Each connection opens 40 scans, 40 change feeds and 40 watches of values of 1 MiB, reads none, and sends 40 puts, gets and batches each.
The runs used three shared cores. `GOMEMLIMIT` stood in for the control group, so none has run under a real one.

| Connections; `GOMEMLIMIT` | Version | Accounted MiB at the end | Highest live heap, MiB | Peak resident MiB |
| --- | --- | --- | --- | --- |
| 4; 435 MiB | Independent limits | 515 | | 676 |
| | One account | 179 | | 391 |
| 16; 1,024 MiB | Independent limits | 435, 478 | 1,196 | 1,043, 1,112 |
| | One account | 382, 391 | 605 | 980, 987 |

The resident size follows the limit of the collector, so only the live heap tells the versions apart; the first guess was that the resident size would. The old version also collected continuously: the small flood took 68 s instead of 17 s.
With 1 GiB, each single flood above still has about as many refusals as without a limit: 63 slow scans run instead of 64.

Not counted are the decoded page of each slot, the results of gets between the client and their response, and most of the memory of an idle stream. The other half of the memory is for those, and no flood of thousands of idle streams was combined with this one.

## Speed

All runs used four virtual cores of a 32-core machine whose load average was 90 to 200, so absolute times are high. A higher scheduling priority changed nothing. Only paired figures are reliable.

| Target | Result |
| --- | --- |
| CPU of the nodes within 1.2 times that of the Go client | Met at equal rates: 0.67-0.83 in six pairs. gRPC delivers calls in bursts, which probably makes larger batches. |
| 0.3 ms of added latency | **Missed:** 0.63 ms for a get and 0.94 ms for a put, with 1 ms between calls. Back to back, a get adds 0.27-0.36 ms. |
| 40 MiB when idle | Met: 31-33 MiB, most of it pages of the executable. It is 36-40 MiB after a saturated run, and 52-55 MiB after the floods. |
| 1 s for the longest call beside a paused node | Met: 0.19-0.38 s in nine pauses. |

A saturated Go client costs the nodes only a third as much for each call as a saturated proxy, but at four times the rate. The four cores could not drive a proxy at such a rate.

The floor of the added latency is one gRPC call. An empty call to a bare gRPC server on a Unix socket took 0.46-0.49 ms on that host, and 0.19-0.22 ms back to back. The table has the median of a get in µs,
with one caller that alternates between the variants, in three runs:

| Variant | 1 ms between calls | Back to back |
| --- | --- | --- |
| The Go client | 404, 350, 382 | 171, 166, 157 |
| The proxy, with four processors and 256 workers | 1,251, 1,129, 1,237 | 710, 582, 643 |
| One processor | 1,170, 1,003, 1,120 | 570, 480, 503 |
| One processor and 4 workers; chosen | 1,142, 1,035, 1,054 | 526, 434, 477 |

With several processors, each handover between the four goroutines of a call wakes a thread. The proxy therefore has one processor until that is 60% busy. gRPC uses its workers in turn, so each of 256 has a cold stack.
Under saturation, 4 workers took 43-46 µs of CPU for a call and 256 took 37-51. Their rates were 12,000-16,000 and 16,000-26,000 calls/s in consecutive runs, and 15,000-22,000 with 4 in a later one, so the noise hides any difference.

A saturated proxy first took 63-72 µs for a call, and 18% of its profile was garbage collection, because the live heap is a few MiB. A ballast of 32 MiB, held only under load, lowered that to 43-53 µs,
and raised the resident size from 46 to 81 MiB. A higher `GOGC` would multiply the heap of a flood as well.

400,000 rows of 160 bytes took 0.45-1.3 s to scan through the proxy and 0.22-0.37 s with the Go client, and 1.1-1.4 s against 0.84-1.0 s to catch up in a watch. Batches of 4,000 puts ran at 97,000 puts/s,
against 98,000-113,000 to a node, but the first 100,000 into a new cluster at 29,000.

## On a quiet machine

One run of `make bench-proxy DURATION=8` at 67e00399, on 32 otherwise idle cores and with the client's hedges:

| Figure | Result | Target |
| --- | --- | --- |
| CPU time of the nodes for a call, over that with the Go client at the same rate | 0.94-1.00 | 1.2 |
| Added latency of an idle get; of an idle put | 0.303; 0.375 ms | 0.3 ms, narrowly missed |
| Memory of the idle proxy | 30 MiB, and 50 MiB after the floods | 40 MiB |
| The longest call while one node is paused | 0.32 s | 1 s |
