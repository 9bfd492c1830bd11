# One call path and one forwarding protocol

## Problem

A get had three implementations: one for a local replica, one for a known leader, and the general call to which both fell back. The second had its own
peer protocol, executors and mailbox. Each had its own credits, timeouts, sampling and handling of late reads. A general call was allocated, and
finished on another thread, so its link and the retry queue had locks.

## Choice

Every operation is a `call` that stays on one client loop from its start to its result. The loop reuses its memory, and owns its links, retries and probes.

- **A get shares one immutable operation,** and keeps its key in the call. [read-path.md](read-path.md) showed that the size of a waiting get limits throughput.
- **One pair of messages forwards everything.** Writes are accepted only in the order of their IDs, which keeps I9. Reads are accepted in any order.
- **No timer forms a batch.** A turn sends one message to each peer, and the [window of the connection](loops.md) joins several turns.
- **Other goroutines enter through a queue,** so unary gRPC and the etcd API run the same code.

Two pacing stages, two message kinds and one executor role are gone. The code did not shrink: the gateway had 3,597 lines and has about 3,700, and the read path
of `replica` and `multiraft` had 1,024 and has about 1,380. About 340 of those lines are [leader claims](leader-claims.md), and dense statements were divided.

An allocation profile of a node at 133,000 requests/s showed no function of the gateway or the read path above 0.5% of the objects.

The change landed between those of the loops and the transport, so its gain was not timed alone. [large-regions.md](large-regions.md) compares the whole.

## What failed

All of these figures are from the simulation.

| Attempt | Result | Change |
| --- | --- | --- |
| One clock reading for each turn | Admission takes a batch with one arrival time whole, so each long turn admitted a longer one. At ten times the capacity, refusals had a p99 of 129 ms. | Each request has its own time (f44a738): 31 ms. |
| Forwarding all writes of a turn at once | With values of 256 KiB, refusals waited behind them, for a p99 of 56 ms against the limit of 50. | A turn starts one such write (0bef8d3). |
| A probe always waits for the reply to the previous one | With 100 ms added to a leader's packets, gets had a p99 of 223-250 ms. | It waits for at most 2 ms (aad9456): 213 ms. |

On 12 machines with 300,000 requests in flight, a bound of 2 ms gave a median read of 59 ms, and one of 30 ms gave 63. Without any wait, the read p99 was
191-558 ms in three runs, against 142-172.

## Commit hints

A follower used to pass the commit index in a probe's reply to its consensus loop, because commit notices were delayed by up to 3 ms. They now leave at once.
Each figure is the median read of one run, in ms.

| Load | With hints (aad9456) | Without (c94344d removes them) |
| --- | --- | --- |
| 12 machines, 20,000 requests/s | 7.6 | 7.5 |
| 12 machines, 1.5M requests/s | 31.0 | 31.8 |
| 12 machines, 300,000 in flight | 58.6 | 57.7 |

Without hints, a read whose commit notice was lost waits for the leader's next append or heartbeat, or moves to another replica once it is late.
