# Sessions on the client loops, and a window in place of the stream's timers

## Problem

An operation waited for three timers on its stream: 1 ms in the client, up to 1 ms in the node's poller, and 0.5 ms before its response. Its result
crossed goroutines under the session's mutex. The timers existed because a frame is expensive: a socket read and a write cost a node about 16 µs,
against about 2 µs for an operation. Without any batching, the main job's 920,000 requests/s would need 15 cores for system calls alone.

A session now belongs to one [event loop](loops.md), and responses leave at the end of its turn. This entry is about what then forms the batches.

## Method

Three nodes were pinned to 4 cores each, and the generator had 20 others, on a dedicated virtual machine. There were 96 cells and 2M keys. The variants ran
in turn on one cluster, for 2.5 s each, in three rounds with new clusters. Each cell lists the rounds in order. The host took up to 4 CPUs away in
rounds 2 and 3 of the second series, so compare within a column position only. *Segments* counts all TCP segments of the machine, those between nodes included.

Commit 483d0c9 has the variants, and the next commit removes them. A node reads five numbers from a file: `16 1 4`, which are its window sizes, the tick in
microseconds, and flags. Flag 1 holds results, flag 2 acknowledges on receipt, and flag 4 also responds at once.

## When a request is acknowledged

The client may have one request in transit, and collects operations until it is acknowledged. The first series ran at 982fa7c and 920,000 requests/s.

| Variant | Read p50, ms | Write p99, ms | Thousand segments/s | Generator cores |
| --- | --- | --- | --- | --- |
| No window; the client sends every 1 ms | 5.1, 4.4, 4.0 | 27, 21, 16 | 355, 394, 413 | 12.5, 12.6, 12.1 |
| An empty response acknowledges at once | 5.2, 4.5, 3.7 | 25, 19, 15 | 352, 407, 488 | 10.9, 11.3, 11.2 |
| The next response acknowledges | 6.6, 4.0, 3.3 | 52, 16, 13 | 270, 397, 461 | 10.5, 11.1, 11.1 |
| That, with two requests in transit | 4.4, 4.2, 3.7 | 22, 21, 15 | 464, 494, 544 | 12.2, 12.4, 12.1 |

We had expected the window to remove over 2 ms of waiting. It removed almost nothing, because the loops spent all their spare time on more frames. On loopback a receipt is back within the turn,
so every connection sent in every turn. A turn of 27 reads and writes takes about 0.8 ms, and a read needs four turns on two nodes.

The second series, at b79a696, limits the requests that a connection has *inside the node*. Each row adds one change.

| Variant | Read p50, ms | Write p99, ms | Thousand segments/s |
| --- | --- | --- | --- |
| The next response acknowledges | 2.9, 4.5, 3.4 | 13, 23, 17 | 493, 346, 423 |
| A request's own first result acknowledges it, or a timer after 1-2 ms (020dd29) | 2.7, 4.1, 3.8 | 12, 19, 18 | 506, 367, 384 |
| Results of earlier requests wait for that response (284f50e) | 2.4, 3.9, 3.1 | 11, 24, 15 | 418, 276, 325 |

The second row gains nothing by itself, but makes the third possible: a busy connection then exchanges one response for each request. At 1,840,000 requests/s, that step
and a timer of 2.5-5 ms gave a write p99 of 50, 79 and 37 ms, against 279, 44 and 46 ms.

One timer remains, for each loop, and forms no batches. It acknowledges a request whose operations are all slow, such as those for another region. Without it they would block their connection.

## One client per connection

With 800 connections and 460,000 requests/s, a loop has 133 connections, and a request holds about two operations.

| Variant | Read p50, ms | Write p99, ms | Thousand segments/s |
| --- | --- | --- | --- |
| Receipts after 1-2 ms | 7.7, 5.7, 8.7 | 18, 16, 23 | 657, 750, 635 |
| Receipts after 2.5-5 ms | 5.1, 4.6, 7.1 | 14, 15, 21 | 632, 661, 559 |
| That, and earlier results wait | 4.1, 5.2, 5.7 | 17, 19, 19 | 623, 554, 524 |

A receipt that precedes the result costs a second write, which slows the loop, so that more receipts precede their results. The timer must therefore exceed the usual latency of a read. It is 2-4 ms,
which is also the longest that a slow operation can delay another.

The loops are saturated in every variant, and the latency is whatever makes the batches large enough. In a profile, system calls take 57% of a client loop, and `sendto` alone 42%. Over half of
that is the *receiver's* TCP processing and wake-up, which loopback charges to the sender. Decoding, routing and evaluating the operations take 22%.

## Other choices

- **The response direction has a window too,** of two. In a large region the results of one connection come from eleven peers at different times. By calculation a node would otherwise send over 100,000 responses a second,
  where [10,000](congested-networks.md) is what such machines carry well. The client grants this credit, so older clients are not held back. They get more responses than with the former timer.
- **A loop with few busy connections allows each up to four requests.** Two goroutines that share a client then never wait for each other.
- **The interval stays as the fallback.** A window delays an operation by up to a round trip, which is wrong for a client in another region, and a node of 33a7810 sends no limit. The client uses the interval for both.
- **Unary calls lost their timer** of 0.5 ms. On a shared machine with 2-core nodes, etcd clients read 77, 86 and 102 thousand times a second without it, and 75, 86 and 84 with it. They wrote 91, 113 and 105 against 88, 89 and 95.

## The client's loops

The connections of a process beyond the first eight share event loops. The first version had one loop for two processors, and let a busy loop block in `epoll_wait`, as a node does. On real machines the generator's send delay
then had a p99 of 7-10 ms at a low rate, against 1.7 ms before. The likely cause is that no thread was left in the runtime's own poller. Near capacity, two of six generators collapsed: their loops were saturated, did not read pongs,
and failed over again and again.

A library's loops now wait through the runtime, there is one for each processor, and the time in which a loop has no turn does not count against a node (15e9acd). With the generator on 6 shared CPUs, one run each:

| Requests/s | Send delay p99 before; after, ms | Read p99 before; after, ms | Cores before; after |
| --- | --- | --- | --- |
| 460,000 | 3.5; 1.6 | 12.5; 5.4 | 4.6; 5.4 |
| 700,000 | 14.3; 9.7 | 135; 32 | 4.6; 5.1 |

The client also finds attempts in a table instead of a map, and prefetches the calls of a response. The generator's workers divide the clients among them. These gains were not measured separately.

## Unary calls

With the event loops, etcd clients were about 10% slower than at 16e7f56. The result of a unary call wakes its goroutine on the loop's Go processor. A busy loop then blocks in `epoll_wait`, and keeps that processor.
Client loops that always waited through the runtime served 110, 102 and 108 thousand operations/s of `read-mostly.json`, against 90, 94 and 88.

A loop now waits that way, and is not pinned, while most of its calls are unary. In nine further rounds on a busy shared machine, with 2-core nodes, that served 80-114 thousand (mean 96), against 79-103 (91) without it and
84-130 (102) at 16e7f56. These ranges overlap, so neither the gain nor the remaining loss is certain.

## Saturated reads

`read-mostly.json` with 60,000 operations in flight reached 3.5-3.6M/s in the second series, or 1.7 µs of a client loop per operation. Frames play no part there. The profile is flat:

| Share of a client loop | Work |
| --- | --- |
| 33% | Evaluating reads and encoding their results; a third of it is cache misses in the table |
| 24% | Routing, admitting and starting calls |
| 13% | System calls |
| 11% | Forwarded writes, their replies, and read probes |
| 7% | Decoding requests |

Finding the cell of a key was 10%. A search without branches takes 57-65 ns for 96 cells instead of 106-121, and 88-97 ns for 2,400 instead of 182-205 (`go test -bench FindRange ./internal/model/keyspace`).
A fast path for one-byte protobuf fields gained nothing (76-95 ns per get against 70-98), and was dropped.

## Graceful restart

The worst second of a graceful restart had a p99 of 440-650 ms. We suspected the drain, but the larger cause was the return. A node accepts requests before its replicas have loaded and applied what they missed, and its clients came back
at once. It now sets `slow` in its responses until its cells are current (982fa7c). At 300,000 requests/s on a shared machine, the worst second fell from 1,311 to 35 ms, in one run each. A new gateway landed between those two runs, so the gain
is not that of this change alone.

## The exact rules of the Go client under overload

A node pays for receiving a request even if it refuses it. After a `node_wide` refusal, or if the node has not read for 250 ms, the client therefore limits its bytes
in flight. Operations wait for that window until their timeout, so a finite burst or a closed loop only slows down. A burst that keeps growing for 2 s cannot be told from an overload, and is treated as one below. Those below about 2 KiB have a window of their own, which a
refusal shrinks only if neither the standby node nor one of the [direct routes](../docs/protocol.md#direct-routes) can take the operation.

While no node is ready, calls wait too. The windows then restart at 64 KiB, and grow by each served call until the first refusal. Retries go first, and otherwise the oldest call.
Once that has under 1 s left, or half of a timeout below 2 s, the newest goes first, so that a long outage does not make every later call time out.

Refusals of one cell or of a rate limit leave that window unchanged. Once they have exhausted the retry budget, their calls wait until their timeout, and each served call
releases as many bytes of them as it had, the oldest first.

These calls and those that wait for an unreachable region may take half of `Config.MaxOutstanding`. Further ones fail at their next refusal.

A backlog is sent in order of arrival, except that calls which are about to time out go last.
Once the backlog of a client has grown for 2 s, would take 2 s to serve, and a node is still overloaded, the client fails it with `ErrRefused`. Until the overload ends, calls without
space in the window then fail at once. Time in which nothing is served does not count, and postpones the failure by three times as long, up to 10 s. A goroutine whose calls wait or fail yields its processor after every 64, so that responses are read first.

After a failover, the client repeats its lost attempts at 128 MiB/s, and within its retry budget. It does not start to fail its backlog in the next 3.5 s.
