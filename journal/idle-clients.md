# Many idle clients

## Problem

10,000 clients, each with a session, a watch and one request/s, took [5.7 cores](small-machines.md#other-targets) of six two-core nodes. The target is 1.4.
The guess was the pings of their three connections. A run without the requests showed that those cause half of the time. In the other half, the three
busiest nodes had up to twice the load of the others. Each of the 3,000 renewals a second had its own entry, messages and wake-ups.

## Options

| Option | Verdict |
| --- | --- |
| Sessions renew at multiples of 100 ms on the wall clock | Chosen. A renewal is only ever earlier, by at most a fifth of its interval. |
| A node collects renewals for some milliseconds | Not built. It would also serve other clients, but would delay a caller that renews leases in sequence. |
| An idle client closes its standby connection | Not built. That costs one ping in 12 s, and without it a failover would wait for a handshake. |
| Fewer progress events of watches | Not built. They are how an idle watch detects a silent node. |
| A lightly loaded node spaces its frames | Not built. It would batch the rounds of single requests, and add to their median of 0.4 ms. |

## Measurements

Six pinned two-core nodes with 48 cells, and eight processes of 1,250 clients on eight other CPUs, without TLS. The TTL is 10 s, and one request in eight is a put. Each run measures 5 s.

| Requests/s of a client | Cores of the nodes, before | After | Cores of the clients, before | After |
| --- | --- | --- | --- | --- |
| 0; alternating | 3.36, 3.11, 3.12 | **1.18, 1.13, 1.33** | 2.4, 2.3, 2.2 | 1.1, 1.0, 1.5 |
| 1; one run, with other changes of the nodes | 6.24 | 5.05 | 3.4 | 2.9 |

In the second row, the p99 of one sampled second rose from 4.4 to 6.0 ms. A node now gets 50 renewals at once, which may be the cause.

**With the requests, the target is missed.** At 1,700 a second on a node, each has its own quorum round, and over half of the profile is system calls.
All clients shared one clock. Hosts whose clocks differ by tens of milliseconds gain less.
