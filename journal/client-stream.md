# The client stream: transport, batching, liveness and refusals

The sessions, pollers and timers of the first three sections were replaced later; see [client-window.md](client-window.md).

## Problem

A gRPC message costs far more CPU than an operation, a paused node keeps its TCP connections open, and a caller must be told
"refused" only when that is certain. All figures are from loopback on a shared 32-core machine whose load average exceeded 100
during the cluster runs, so they are indications only.

## Transport: the gRPC stream against frames

One session (`grpcapi/session.go`) has three carriers: the gRPC stream, frames with two goroutines per connection (the fallback
without epoll, and the one that TLS can use), and frames on a poller. The poller reads all ready connections, executes their
operations in one call, and writes the due responses. From 64 unanswered operations on, it does so every 500 µs, and no message or
result wakes it in between.

Server cores with a trivial backend on 4 CPUs; 200-byte values, 3 puts to 20 gets; three runs of 1.5 s, alternating. Other jobs
used the same CPUs, most of all in the first run, which makes batches larger and every figure lower.

| Load | gRPC stream | Frames, goroutines | Frames, poller |
| --- | --- | --- | --- |
| 307,000/s, 53 connections | 2.01, 2.81, 3.18 | 1.94, 2.68, 2.54 | 0.68, 1.03, 0.71 |
| its p99, ms | 17.2, 5.3, 2.4 | 13.2, 2.8, 1.2 | 67.5, 5.5, 5.6 |
| 153,000/s, 270 connections | 1.53, 2.61, 3.25 | 2.40, 2.31, 2.54 | 0.89, 1.18, 1.08 |
| its p99, ms | 71, 21, 6.0 | 64, 12, 1.1 | 151, 16, 6.2 |
| Pipelined: operations/s | 2.8M, 3.6M, 5.8M | | 1.8M, 2.6M, 3.7M |
| Pipelined: µs per operation | 0.92, 0.68, 0.61 | | 0.78, 0.48, 0.35 |
| One sequential client: p50, µs | 267, 142, 145 | | 312, 119, 108 |
| Allocations per operation at 307,000/s | 2-5 | 0 | 0 |

The guess that HTTP/2 was the main cost was wrong: removing it, with all allocations, saved 3-20% at 53 connections. Wake-ups
were, and the poller saves 63-78%. About 70% of what remains is system calls. The price is 1-3 ms of median latency under load, and
that one poller is limited to one core: at 270 connections it is saturated, and its rounds grow instead of its CPU. More pollers
(`coresPerPoller`) and other values of `pollInterval` and `responseInterval` have not been measured.

On three real nodes that shared 8 CPUs, control-plane traffic at 230,000/s took 6.29 server cores with frames and 6.86 with gRPC;
115,000/s from 200 connections took 4.86 and 5.71. An idle get took 0.34 and 0.40 ms, and a put 0.70 and 0.76 ms (data on tmpfs).
Frames are the default, and `UseGRPCStream` remains for proxies.

An operation is copied into its own reused slot instead of referencing the request's buffer. One slow operation, in another region
or in a cell without a leader, would otherwise retain the requests of a whole round.

A scan stays on gRPC: with ready pages the front end sends 5.0M rows of 248 bytes per second for 1.4 cores.

## The client and the generator

Against a server that holds a map, with the generator on 8 CPUs; runs of 2.5 s:

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Reused requests and results, and a kernel timer (together) | 920,000/s, 160 connections | send delay p99 2.9, 2.0 ms | 1.1, 0.9 ms |
| Shared pollers in the client | the same | 1.1, 0.9 ms; 6.7, 6.3 cores | 0.5, 0.8 ms; 5.7, 6.5 cores |
| Shared pollers in the client | 460,000/s, 800 connections | 6.5 ms | 1.9 ms |
| 8 workers instead of 19 (not kept) | 920,000/s | 0.5, 0.8 ms | 0.5, 0.5 ms; the same CPU |
| Workers divide the connections, and count slots without a channel | closed loop | 1.26M, 1.29M/s | 1.84M, 1.71M/s |
| The callback starts the next request | closed loop | 2.06M/s for 7.8 cores | 2.22M, 2.28M/s for 4.5 cores |

Removing allocations saved no measurable CPU. The closed loop was bound by cache lines that moved between cores.

## Batching

With the poller, a `SendInterval` of 0.5, 1 and 2 ms took 0.77, 0.68 and 0.61 server cores in the first run above, 1.00, 1.03 and
0.90 in the second, and 0.76, 0.71 and 0.68 in the third. On real nodes 1 and 2 ms did not differ beyond noise, so 1 ms stays. The
goroutine that makes a batch due writes it, without blocking. What follows was measured with the gRPC stream.

`SendMsg` only queues a message and rarely blocks, so "send whatever accumulated during the last send" forms small batches. The
client therefore waits up to 1 ms for more operations, but only while earlier ones are in flight; the server paces its responses
the same way. A sequential caller never waits.

Three nodes with `GOMAXPROCS=2`, 6 clients, 30,000 operations/s open loop, one in eight a write, 2 s per run, alternating:

| `SendInterval` | Server CPU per operation | p50 | p99 |
| --- | --- | --- | --- |
| off | 91, 95, 90 µs | 3.3, 3.5, 4.0 ms | 15.1, 13.8, 16.9 ms |
| 1 ms | 83, 85, 84 µs | 4.2, 4.6, 4.3 ms | 15.8, 16.0, 15.6 ms |

Client pacing saved about 9% of server CPU for about 0.8 ms of median latency. It stays on, because throughput per core is the
target. Server pacing was on in all runs and has not been measured by itself.

The sender marshals a batch while it holds the client's mutex. The alternative was to copy each value, because a canceled `Put`
returns while its batch may still be being encoded. `BenchmarkSubmit` takes 1.9 µs per write of 200 bytes on 2 cores, including
the test server.

## Liveness

gRPC keepalive has a minimum interval of 10 s, so the client pings on the stream: after 50-100 ms of silence while it waits for
something, with a timeout of 700 ms. If the standby answers a ping meanwhile, which shows that the client and its network work, the
timeout is 225 ms. Two round trips are added to both. Three cases would make that timeout fire wrongly:

- The server has stopped reading a full stream. It sends heartbeats meanwhile.
- The client itself did not run. A tick adds at most 55 ms to the age of a ping.
- A large message is on a slow link. Each timeout doubles the next one for that endpoint, until a success.

The first version pinged after 200 ms and always waited 700 ms. With 32 callers incrementing one counter, its slowest call took
875 ms when the client's node was paused, and 30 ms when it stopped gracefully. Now, with one of three nodes paused at 50,000
requests/s, the slowest write took 323 and 328 ms in two runs, without errors.

Idle connections are pinged every 3 s. 2,000 idle clients with two connections each, together with both test servers, used
340 MB of heap and stacks and 0.4 cores.

## Refused or unknown

A write that is in flight at its timeout is unknown, even if the node was about to refuse it. So the last quarter of the timeout,
at most 500 ms, is reserved: no attempt starts in it, and `timeout_ms` ends before it. An attempt also gives a node only 1 s at
first, so that a node that is cut off from its peers does not use up the whole timeout.

## Memory of a stream

Ceasing to read does not bound a stream: one batch of 4,096 gets can produce 4 GiB of rows. Above 32 MiB of unsent results, rows
are replaced by a refusal, which is safe for reads. Write results are small and always kept. Likewise, a 32 MiB request could
decode to 16 million operations, so the codec counts them first.
