# Routing between node pools

## Problem

A region of 156 two-core servers refused 21% of its peak on release 0.5. Every node forwarded to every other, so a frame held few operations, and about 9,000 packets/s saturate such a machine.
[Placement](pool-placement.md) now keeps each cell within a pool of about 12. This entry covers how a request reaches that pool.

## Design

A pool is treated like a small region. Another node reaches it through one paired node, which routes and retries the call. That reuses the code for other regions: candidates, remembered failures and relays.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Which node is paired? | By node ID, as between regions before; by zone and rank. | **Zone and rank.** Equal pools are then paired symmetrically, so two nodes share one connection. The loss of a zone breaks no pair of the others. Regions now pair in the same way. |
| When is it reachable? | After a recent pong, as between regions; while any message arrives. | **Any message.** Pongs would cost 20 pings/s for each pool. |
| What does it do during an election? | Refuse at once, as a relay does; wait. | **It waits.** Otherwise all other pools would connect to each node of this one. |
| And if it is cut off from the cell? | Wait too; refuse. | **It refuses.** The first version waited, and relied on the origin's memory of failures. A success for any other cell erased that, and a put and a get took 691 ms in the simulation. |
| Remote cells | A pair with each remote pool; one pair for each region. | **One pair,** in the pool with the same index. The other option has 65 connections with about 13 operations/s each. A client's routes lead a remote key to the matching local pool, which saves the hop at the far end. |
| Pages of scans and feeds | Through the paired node; directly. | **Directly.** Pages have no shared frames, so a relay would double their packets and bytes. This misses the aim of constant connections: [with scans](pool-faults.md), a node of 36 had 19 busy peers instead of 13. |
| Clock peers | The ring of the pool; the ring of the region, ordered by pool. | **The region,** so that an accepted time still reaches all nodes. |

A Go client asks for routes with the number of nodes that its rate can fill. The node answers with replicas if those fit, and otherwise with one paired node for each pool.

## Questions for separate machines

1. Do pools carry the peak on 156 servers, when the generators have all their real connections?
2. Should a client of 5,750 operations/s connect to each pool, or let its node forward?
3. Which intervals suit two cores, and what do the reports of positions cost there?
4. What is the saturated rate, beside that of one pool alone, and of release 0.5?

Each cluster had 156 servers of two cores and 24 generators of eight, with TLS, 400 cells, 12M keys, 667 clients and only the small scans. The machines share their hosts, and tunnel their traffic on their own cores.
A row is one run of 8 to 12 s. Variants changed at run time, through a patch that replaced single constants, so later rows of a cluster follow more splits. **Only the rows of one table share their machines.**
Latencies are p50 / p99 in ms, and packets and forwarded operations are thousands per second of the mean server. No answer was wrong.

### A client's routes

| Variant at the peak | Reads | Writes | Packets | Forwarded | Errors |
| --- | --- | --- | --- | --- | --- |
| Release 0.5 | 180 / timeouts | 262 / timeouts | 9.9 | 25 | 568,648 |
| One connection, and paired nodes | 78 / 299 | 95 / 285 | 6.3 | 44 | 0 |
| **One connection for each pool,** two runs | 62 / 321, 66 / 286 | 81 / 351, 85 / 278 | 8.3-8.6 | 26 | 0 |
| That, with reports and cuts at a quarter of their rate | 57 / 244 | 75 / 250 | 8.3 | 26 | 0 |
| 6,667 connections, and paired nodes | 129 / 654 | 151 / 632 | 7.3 | 44 | 11,929 |
| A tenth of the rate, from 67 clients | 21 / 72 | 27 / 84 | 7.5 | 3 | 0 |

Paired nodes bring most of the gain, and the routes save a further 10-16 ms. They start at 300 operations/s for each pool, just below the 440 of these clients. That limit was not tuned.
Fewer reports gained 6-10 ms in both clusters that tried them, so two cores now lengthen those intervals as one core does. The cut lag was not measured.

On the first cluster, the balancer still ignored pools, and dissolved them with 1,300 moves. Its later rows are therefore rough. Routes to all 52 nearest replicas saturated at 3.6M/s there, against 6.4M/s with routes to pools.
Direct forwarding without paired nodes failed 1.1M requests at the peak.

### A lagging node of a pool

**A wrong guess:** about a fifth of the operations at the peak bypass their pool's node, and still reach the same pool. f0d2feda kept the route unless the node stalled, and bc2a1850 removed that again.

| Variant | Reads; writes at the peak | Saturated, million/s; read p99 | Forwarded at the peak |
| --- | --- | --- | --- |
| **Bypass** | 68 / 286; 87 / 284 | 8.09; 538 | 26 |
| No bypass | 91 / 515; 110 / 531, and 64 / 449; 81 / 462 | 8.00; 647 | 22 |

Without the bypass, that cluster also served the peak beside two faults, with no error. One server stalled for 250 ms in every 1.65 s (writes 95 / 512), and one pool lost a whole zone (99 / 436).

### The interval of a client

Later clusters had a write p50 of 130-140 ms instead of 80. The generators sent 40,000-50,000 packets/s instead of 28,000, while the servers' pings stayed near 10 ms.
We infer that the queue was in the generators' tunnels, which no node observes. Why the rate had risen is not established; Reno on the peer connections had landed meanwhile, and may shorten the round trip from which a node derives the interval.

| Least interval of a connection to a pool | Reads | Writes | Packets of a generator | Saturated, million/s |
| --- | --- | --- | --- | --- |
| What the node asks for, three runs | 105-115 / 382-417 | 129-139 / 396-442 | 40-45 | 7.71 |
| 1.5 times that | 93 / 352 | 113 / 357 | 38 | |
| Twice that | 81 / 290 | 101 / 293 | 29 | |
| Three times that | 63 / 277 | 81 / 284 | 26 | |
| 25% of the client's median latency | 72 / 243 | 92 / 263 | 26 | |
| **40% of it** | 64 / 243 | 83 / 270 | 24 | 9.18 |
| 67% of it | 64 / 248 | 81 / 257 | 24 | |

The client's own latency sees every queue on the path, and is short on a fast network. A larger factor at the node would also delay the clients of large servers.
This rule runs beside the node's interval, because it applies only to routes that name pools. It is a candidate for the one controller that should replace them all.

Longer intervals between peers gained nothing that exceeded the noise, in one pool alone or in the region.

### The final version

[The manual](../docs/performance.md#two-core-machines) has three runs of 15093ce4, which alternated with 0.5. The balancer started no move during any of those three peaks.

Two regions of 78 servers, 80 ms apart, served 5M requests/s at ed9d107c. That is the rate for each server of the full job on 720. Writes took 69-72 / 190-222 ms, and reads 53-55 / 192-207, without an error.
**The results of only 3 of the 24 generators were kept,** so that run shows little more than that remote routes work.

## Where the time goes

| | The peak on 156 servers: 3.83M requests/s |
| --- | --- |
| Time | Writes 80-93 / 250-286 ms; reads 62-74 / 232-262 ms |
| Limit | Two round trips at the 9-11 ms of the nodes' pings, so the medians are about 4.4 and 3.4 times that. Three of four reads take a third round trip, to a replica of their pool. |
| A server's two cores | 0.56 in the process, 0.83 in the tunnel and the kernel, 0.27 withheld by the host, and 0.33 idle |
| Why the last were last | The slowest server lost 0.9-1.3 of its two cores, and the slowest generator about 3 of its eight. |

## What stands in the way of 9M/s

- **The slowest pool sets the rate.** All pools get equal load, and a closed loop collects its requests in the one whose machines are slowest. With 2.2M in flight, one pool timed out while the others kept their median.
  One pool alone served 90,000-94,000 requests/s for each server, against 48,000-59,000 in the region. Twelve separate clusters at once still had the CPU time and bytes of one alone, so shared hosts do not explain that.
  The balancer would have to weigh pools by their capacity.
- **Saturation splits cells, and the balancer then moves replicas.** The final runs had 190-250 moves within their first 13 s of saturation, and served 7.4-7.6M/s. The run at 9.18M/s had no move. That is one run, so the cause is not proven.
- **The tunnel takes more CPU time than the process,** at about 6,000 packets/s each way.

Six regions of 720 servers and the run on 930 one-core servers wait until this target holds.
