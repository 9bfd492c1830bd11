# A cheaper generator, blocking call and idle client

All figures are from virtual machines with 32 AMD EPYC vCPUs. *Shared* means that other work ran on the same CPUs.

## The generator

At 1.84M requests/s of the main job, on 320 connections, `cutline bench` used 13.7 cores, or 7.4 µs for a request. The top of its profile was cache misses:
one of 38 workers built a request, and one of 20 loops of the client sent and finished it.

The workers still draw the same arrivals. Three now share a *pacer*, whose event loop also owns their connections. A busy pacer sleeps until its next turn,
250 µs after the last, and does not wake for each response. That wait counts as latency.

Three nodes of four cores had 192 cells and 1.5M keys on tmpfs. The generator had 20 CPUs, and a run lasted 3 s. Each row includes those above it.

| Step | Cores, shared | Cores, quiet | Send delay p99, quiet, ms |
| --- | --- | --- | --- |
| dceeeacf | 12.8, 13.7 | 13.7, 13.9, 13.7 | 50, 3.0, 27 |
| Pacers of four workers, turns of 200 µs | 7.7, 7.7 | | |
| Encoded calls, smaller requests, one response buffer for each processor | 7.7, 7.2 | 7.8, 8.2, 8.1 | 8.1, 10.3, 10.7 |
| Three workers, 250 µs | 8.0 (200 µs) | 8.9, 8.7, 8.6 | 6.3, 5.5, 4.8 |
| A heap of huge pages, mapped before the run | 7.2, 6.7 | 8.0-8.1 in six runs | 1.7-2.5 |

The last row also had faster nodes. The target was half the CPU time, and the quiet machine reached 59%. Fewer pacers use less, but their send delay alone would take the p99 of 10 ms.

| Variant of the third row | Cores, quiet | Send delay p99, ms | Decision |
| --- | --- | --- | --- |
| Five workers, 300 µs | 7.8, 7.4, 7.4 | 66, 56, 33 | Too close to saturation |
| Turns of 500 µs | 8.6, 7.8, 7.8 | 60, 16, 12 | No clear gain |
| A sleep that bypasses the Go scheduler | 9.0, 8.0, 8.1 | 49, 8.0, 10.8 | No gain |
| That, with pinned threads | 8.5, 8.4, 8.3 | 6.1, 2.6, 2.8 | Dropped: on a busy shared machine it fell 1.8 s behind |

On the shared machine, waking for each response cost 8.6 cores instead of 7.7. A first limit of 256 arrivals for each worker and turn failed after a pause of the nodes: turns were long,
and 387,000 arrivals were dropped as late. The limit became 8,192, which [was worse](#a-stall-that-sustained-itself).

**What remains.** System calls take a quarter. Drawing, decoding and checking take roughly 30%, so about 4.5 cores is the estimated floor of this design. Most of the rest is cache misses on the
requests in flight, whose number grows with the latency. No garbage collection occurred in a run. At load averages near 40, the send delay had a p99 of 38-175 ms: a pacer that loses its CPU delays all its connections.

**Frames.** With a send interval of 1 ms instead of the window, one run had 2.6 times the TCP segments, and the saturated nodes used the same CPU time. That says nothing about nodes with spare capacity.

## A stall that sustained itself

In the full peak, 7 of 36 generators had millions of timeouts. The worst served a third of their 640,000 requests/s for minutes, at twice their usual CPU time and with a send delay of 2.5 s.

A late pacer issued up to 8,192 arrivals for each worker in a turn, but read each socket once. Outstanding requests accumulated, and each step of a request missed the cache. That lowered the
capacity below the rate, so the pacer stayed late. Its clients took their own long turns for slow nodes, and shed requests.

The generator had two CPUs, 11 workers and 500,000 requests/s of the main job, on three nodes of three cores. The table has the goodput in the first three seconds after a pause, in thousands/s,
from one run each.

| Paused | Connections | Limit for each worker | Goodput |
| --- | --- | --- | --- |
| The generator, 3 s | 87 | 8,192 | 441, 318, 333; below 470 and with errors in all nine seconds |
| The generator, 2 s | 87 | 1,024 | 721, 736, 765 |
| | 87 | 256 | 721, 746, 742 |
| | 87 | 64 | 734, 624, 679 |
| | 3 | 512 | 469, 269 |
| | 3 | 64 | 885, 764 |
| The nodes, 2 s | 87 | 8,192 | 338, 380, 434; 29,000 errors |
| | 87 | 256 | 800, 717, 485; no error |

No fixed limit suits every number of connections. It is now 128 for each connection, and from 64 to 1,024 for each worker.

With that limit, 450,000 requests/s ran on nine one-core nodes. After 3 s beside twelve busy processes, the goodput was 690-730 until the backlog had ended, without an error; the old limit had a million.
After a pause of the nodes for 3 s it was 0, 526, 750, 653 and then 455-600, with 32 errors. Seven seconds later the p99 was still 1.4 s, and falling. The full peak was not repeated for this entry.

We had suspected the direct routes, which a client that catches up may start to use. But the collapse also occurred on three nodes.

## Blocking calls

A call allocated its state, a channel, a closure, its key and a copy of its result, and every caller took the mutex of the client. The state now comes from a pool, and the first of several
concurrent callers admits the calls of all. A canceled call never returns to the pool, because a queue may still hold it. The two changes were not measured separately.

One run of 0.7 s each, on 8 shared CPUs and with a profiler:

| Clients, callers | µs for a get, before; after | µs for a put, before; after |
| --- | --- | --- |
| 1, 64 | 10.7; 7.8 | 10.0; 8.1 |
| 1, 512 | 6.9; 3.7 | 8.2; 2.5 |
| 1, 4,096 | 9.3; 4.5 | 9.4; 4.6 |
| 6, 4,096 | 7.1; 4.3 | 9.0; 3.9 |
| 1, 4,096 with one cancelable context | 10.6; 7.7 | |

A get makes one allocation, for its value, and a put without options none. They made eight and seven. Few callers probably pay for small frames, and a shared context for the lock of its channel.

## Idle clients

An open watch made its connection count as busy, so its client ran a timer 20 times and sent a ping up to 10 times a second. A node already sends each watch a progress event at least every 1.25 s.
The client now pings only once that is overdue, or while a watch gets more than one change a second. An idle watch thus leaves a silent node after up to 1.8 s instead of 0.35 s. Unused connections
of an idle client are pinged every 12 s instead of 3 s.

4,000 clients each had a session and a watch, on three nodes of two shared cores. One run each; the nodes use 0.1 cores without clients.

| Requests/s of a client | Cores of the nodes, before; after | Cores of the clients, before; after |
| --- | --- | --- |
| 0 | 1.67; 0.77 | 2.14; 0.38 |
| 1 | 2.69; 1.92 | 2.39; 0.94 |

The target was a quarter. In the second row, over 40% of the nodes' time is now the sleeping and waking of threads, since at these rates each renewal and request has its own round between the replicas.
Client sockets take about a sixth. A client still has three connections.

## Spare cores

The number of workers follows the rate, so a pacer of three workers is equally busy at any rate. At 920,000 requests/s its send delay then set the measured p99.
The generator now uses pacers on up to two thirds of its cores. Three alternating runs on a quiet machine, with 20 CPUs:

| Pacers | Cores | Send delay p99, ms | Write p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| One for three workers | 5.0, 5.0, 5.0 | 2.8, 2.4, 3.1 | 12.4, 9.4, 10.2 | 10.8, 8.3, 9.7 |
| 13 | 6.1, 6.1, 6.1 | 0.9, 1.0, 0.8 | 8.8, 8.6, 6.9 | 5.6, 5.5, 4.2 |

## Stolen cores

A generator had 800,000 requests/s and eight CPUs, each shared with a busy process. No request failed in any run of 4 s. Neither variant was kept.

| Variant | Send delay p50, ms | p99, ms |
| --- | --- | --- |
| Five pacers | 22, 16, 14 | 134, 110, 98 |
| Eight pacers, and turns of up to 1 ms while reads are slow | 5.8, 3.8, 4.6 | 629, 400, 578 |
| Five pacers, at a later commit | 90, 12, 156 | 325, 188, 464 |
| That, with the longer turns | 171, 421 | 472, 702 |

## A cost that outlasted a stall

In the full peak, each of 48 generators had 480,000 requests/s, 83 clients with direct routes and five pacers on eight CPUs. Several fell 2.5 s behind.
The user time of one rose from 2.8 to 3.4 cores after two minutes, and stayed near that.

The same shape ran on a quiet machine: 12 nodes with TLS, 384 cells, 1M keys and a send interval of 12 ms. The nodes were paused for 2 s, which leaves a million requests waiting.
Their memory then stays in the pools. Our explanation is that each request consisted of five scattered allocations, partly beyond the huge pages, whose cache misses followed one another.

These changes were measured only together:

- A request and a call each contain the buffer of their key. The client prefetches a request before its callback, and the calls of a batch before it encodes them.
- Huge pages cover up to 2 GiB of the heap instead of 512 MiB.
- The interval timer of a connection on a loop runs on that loop. It used to start a goroutine for each batch.
- The clients of a process share the index of equal routes. The generator finds cells with such an index, and encodes eight hexadecimal digits at once.

| Three runs each | User cores before the pause | 5-8 s after it | Send delay p99, ms |
| --- | --- | --- | --- |
| 1b836419 | 1.99, 2.07, 2.24 | 2.41, 2.60, 2.55 | 872, 1,101, 730 |
| With the changes | 1.80, 1.95, 1.87 | 1.85, 1.93, 1.89 | 27, 67, 37 |
| Also ten pacers, and turns of 1 ms | 1.88, 2.14, 2.06 | 1.95, 2.05, 2.06 | 94, 14, 26 |

The system time was 0.7-1.0 cores in all of them. To emulate steal, the generator was then stopped for 13 of each 19 ms, on seven shared CPUs:

| Two runs each | Requests not sent, of 4.6M | Send delay p50, ms |
| --- | --- | --- |
| 1b836419 | 1,220,000; 506,000 | 2,472; 1,527 |
| With the changes | 240,000; 202,000 | 379; 1,128 |
| Also ten pacers, and turns of 500 µs | 55,000; 0 | 307; 21 |

Ten pacers doubled the median send delay on the quiet machine, so they are the option `--pacers` and not the default.

At 1.84M requests/s on three nodes, the generator used 7.3, 7.1 and 7.4 cores instead of 9.0, 7.7 and 7.7. The write p99 shows neither a gain nor a loss: 53, 54 and 22 ms against 498, 36 and 28.
The run with 9.0 cores and 498 ms had steal, and 9,187 errors.

**What remains.** System calls take 30%, of which most are reads, drawing a request 12%, and the histograms 4%. Steady traffic allocates about 8 MB/s, so a collection is rare.
The division of the workers was a wrong guess: at this rate each pacer has two.
