# The client stream: batching, liveness and refusals

## Problem

A gRPC message costs far more CPU than an operation, a paused node keeps its TCP connections open, and a caller must be told
"refused" only when that is certain. All figures are from loopback on a shared 32-core machine whose load average exceeded 100
during the cluster runs, so they are indications only.

## Batching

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

gRPC keepalive has a minimum interval of 10 s, so the client pings on the stream: after 200 ms of silence while it waits for
something, with a timeout of 700 ms. Three cases would make that timeout fire wrongly:

- The server has stopped reading a full stream. It sends heartbeats meanwhile.
- The client itself did not run. A tick adds at most 100 ms to the age of a ping.
- A large message is on a slow link. Each timeout doubles the next one for that endpoint, until a success.

With 32 callers incrementing one counter, the slowest call took 875 ms when the client's node was paused, and 30 ms when it
stopped gracefully. There were no errors, and the counter equalled the acknowledgements (13,874 and 17,899).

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
