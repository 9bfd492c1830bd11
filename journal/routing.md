# Routing

## Problem

By default a client sends everything to one node. That node answers reads from its own replica after a quorum round, and
forwards two thirds of the writes. Two alternatives might cost less:

- **Leader reads.** The gateway forwards every read to the cell's leader, so one replica per cell runs read rounds, not three.
- **Direct routing.** The driver holds one client per node, and sends each operation, or only each write, to the leader that
  `GetStatus` named before the run. Nothing is forwarded.

## Method

The main job, scaled down: three nodes pinned to 3 CPUs each, the generator on 5 others, 3M keys, 96 cells, 2-minute retention,
3 s of warm-up and 10 s measured, on a shared virtual machine. CPU is the user and system time of all nodes per answered request.
No run had an error, a wrong answer or a late scan. Each cell of a table lists its runs in order.

Commit b79c0e9 holds the code, and the next commit removes it. To run it, check out that commit and build it:

```sh
EXPERIMENT_LEADER_READS=1 GOMAXPROCS=3 bin/cutline dev --cells 96 --retention 2m --workload workloads/control-plane.json --keys 3000000
# Pin each pid in cluster.json with `taskset -a -p -c`. EXPERIMENT_DIRECT=1 routes all operations, and 2 only writes.
EXPERIMENT_DIRECT=0 bin/cutline bench --workload workloads/control-plane.json --regions 1 --keys 3000000 \
  --rate 230000 --clients 400 --warmup 3 --duration 10
```

## Leader reads

230,000 requests/s on 40 connections. Series A restarts one cluster in the order leader, follower, follower, leader, leader,
follower, and had 3-20% steal. Series B alternates new clusters, directly after their load, without steal.

| Series | Reads | Server µs per request | Read p50, ms | Read p99, ms | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A | Follower | 20.6, 19.8, 20.2 | 8.6, 11.1, 8.8 | 70, 63, 53 | 12.8, 17.6, 12.7 | 71, 60, 52 |
| A | Leader | 22.8, 23.2, 23.0 | 8.4, 6.4, 6.9 | 196, 82, 77 | 12.2, 8.6, 9.2 | 185, 80, 72 |
| B | Follower | 23.2, 21.5, 16.5 | 3.6, 4.3, 5.7 | 19, 37, 35 | 5.0, 6.0, 8.6 | 20, 35, 34 |
| B | Leader | 24.6, 20.1, 23.4 | 3.6, 4.5, 3.3 | 18, 54, 16 | 4.8, 7.5, 4.5 | 17, 56, 16 |

Leader reads cost 14% more CPU in series A. Series B gives 11%, but its ranges overlap. Latency shows no consistent difference.

## Direct routing

The variants alternate on one cluster. With 40 client groups and 230,000 requests/s:

| Routing | Server µs | Generator µs | Read p50, ms | Read p99, ms | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| One node | 18.6, 20.3, 20.7 | 9.8, 10.5, 11.7 | 4.1, 5.0, 3.6 | 22, 45, 32 | 5.9, 7.0, 6.0 | 23, 46, 37 |
| Direct | 19.0, 20.4, 21.0 | 14.2, 13.0, 14.8 | 4.4, 4.8, 3.9 | 38, 59, 49 | 6.1, 6.1, 5.8 | 39, 51, 48 |
| Direct writes | 20.7, 18.7, 21.1 | 13.5, 11.8, 12.9 | 4.2, 4.7, 3.3 | 24, 66, 21 | 5.2, 5.6, 4.1 | 24, 52, 19 |

With 500 groups and 115,000 requests/s, which is the main job's 230 requests/s per group:

| Routing | Order | Server µs | Generator µs | Read p50, ms | Read p99, ms | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One node | First | 47.1, 41.1, 47.2 | 27.7, 24.6, 27.8 | 3.4, 6.6, 2.6 | 231, 62, 19 | 5.1, 10.1, 3.9 | 200, 61, 17 |
| Direct | Second | 45.3, 45.7, 42.9 | 31.1, 31.5, 29.0 | 2.8, 3.2, 2.6 | 17, 32, 10 | 3.9, 4.4, 3.7 | 19, 34, 10 |
| Direct | First | 40.0, 38.3, 36.3 | 29.1, 26.7, 26.2 | 5.5, 16.0, 13.8 | 115, 111, 81 | 6.8, 15.6, 14.2 | 108, 110, 78 |
| One node | Second | 40.7, 36.4, 33.9 | 24.0, 23.3, 22.6 | 9.3, 8.7, 15.6 | 168, 50, 83 | 11.3, 11.3, 18.4 | 164, 49, 79 |

Server CPU is equal within the noise: 19.8 against 20.1 µs, and 41.0 against 41.4 µs. The generator needs 31% and 16% more.
The likely cause, which was not profiled, is that each batch splits into three, so client system calls replace the batched
forwarding. Direct writes lower the write p50 by 0.8-1.9 ms, for 20% more generator CPU.

## Choice

One node per client, and follower reads. Direct routing saves no server CPU, and needs a connection to every node and a copy of
the routes in every client. Direct writes would suit a client that values about 1 ms of median write latency above that.

## What failed, and limits

- The first three pairs with 500 groups suggested a much lower p99 for direct routing. With the order reversed, that did not repeat.
  The p99 of a 10 s run varies tenfold on this machine, so the choice rests on CPU.
- 1,000 groups at 230,000 requests/s saturated the generator, so the rate was halved.
- All three nodes hold every cell. In a larger region the gateway often has no replica and forwards reads too, which favors
  direct routing. That case was not measured.

## Measured again, on event loops and with nine nodes

The first comparison had no large region, and timers hid part of the costs. Commit 483d0c9 repeats it with [windows](client-window.md); `X_DIRECT=all` or `X_DIRECT=writes` makes `cutline bench` send to the leaders.
The variants alternated on a dedicated 32-core machine, in three rounds of 2.5 s. Nine nodes had 2 cores each and left 14 to the generator; three had 4 each and left 20.

| Nodes | Load | Figure | Gateway | Direct | Generator cores, gateway; direct |
| --- | --- | --- | --- | --- | --- |
| 3 | Main job, only writes direct | Read p50, ms | 2.7, 4.1, 3.8 | 3.6, 4.5, 4.3 | 10; 12 |
| | | Write p50, ms | 4.3, 8.1, 6.8 | 4.5, 6.0, 5.3 | |
| 3 | `read-mostly.json` saturated, 24 clients | Million/s | 3.61, 3.60, 3.50 | 3.57, 3.24, 3.59 | 8.5; 14 |
| 9 | The same, 18 clients | Million/s | 2.97, 2.79, 2.96 | 3.17, 3.24, 3.26 | 7.4; 13 |
| 9 | The same, 240 clients | Million/s | 2.68, 2.22, 2.55 | 1.84, 1.45, 1.73 | 8.8; 12.5 |
| 9 | 690,000/s, 120 clients | Read p99, ms | 6.5, 7.6, 7.3 | 15.3, 17.2, 14.7 | 8.1; 12 |

A client here is one instance of the library. In the last two rounds of the main job, the host took 2-3 CPUs from the gateway's runs and at most 1.2 from the direct ones.

Direct routing wins only where a client sends over 150,000 operations/s into a large region, and then by 7-16%, for 80% more CPU in the client and three times the packets. That run was limited by its generator, so the servers might gain more.
The main job's clients send 6,000 operations/s. Splitting their frames nine ways costs more than the forwarding that it saves, because forwarding batches the operations of all clients.

The client therefore always uses one gateway, and has no setting. An automatic switch for very fast clients was not built: it would put a routing table and a connection to every node into the library, for a case that bulk loads and scans,
which [already go directly](replica-reads.md), mostly cover. Direct routing was not measured on a real network.
