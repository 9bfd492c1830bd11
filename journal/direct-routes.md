# Direct routes for fast clients

## Problem

Twelve one-core nodes served about half the rate per core of three. A request took 0.78 hops instead of 0.09, and 355 peer bytes instead of 100. On twelve real
machines, a prototype that sent each key to the replica in the client's zone gained about 10% with 667 clients, and over 50% with 72. Below saturation it had no clear gain,
and with thousands of slow clients it doubled the latency, because it divides each batch among a third of the nodes.

## Decision

A client uses such routes only from 2,000 operations/s for each node that they name. On those machines, a client had 1,400/s per node at the job's peak, and 2,400/s at saturation. **The threshold
lies between these two points, and was not tuned.** Placement is unchanged: with three zones, every cell has a voter in each.

Routes only select the connection of a first attempt. Request IDs, retries, liveness and the check of the cluster ID are those of any connection, so no safety rule is new. A stale route costs one hop.

| Option | Verdict |
| --- | --- |
| `Bulk.LocateCells` as the source | It needs a grant for the whole range, and names no zone. `Bulk.ListRoutes` narrows its answer to the grants instead. |
| Strict routes | One slow machine collects the outstanding operations of its zone. A node is therefore bypassed while it has twice its share of them. That needs no timer, by Little's law. |
| Copying a forwarded result into the response | Kept. Decoding and encoding it again were about 4% of a profile. The gain is within the noise of the runs below. |
| A compact peer format | Not built. A hop carries about 370 bytes, mostly the key and the value. Shorter revisions and IDs would save an estimated 10% of them, and would need decoding again. |
| Forwarding to a follower instead of the leader | Not built. It saves no hop and no value, and adds a round trip ([leader-claims.md](leader-claims.md)). |

## Measurements

The regions of `make bench-scaling`, with 2 s of warm-up, 4 s measured and data in memory, on a 32-vCPU virtual machine that ran nothing else. Variants of 1789874 alternated. No request failed.

| Nodes | Variant | Thousand requests/s per core | Write p99, ms | Hops | Peer bytes |
| --- | --- | --- | --- | --- | --- |
| 3 | | 412, 411, 434 | 47, 47, 44 | 0.09 | 100 |
| 12 | Gateways | 149†, 216, 227 | 110†, 104, 74 | 0.76 | 348 |
| 12 | Gateways that copy results | 209, 229, 222 | 80, 76, 84 | 0.79 | 354 |
| 12 | Strict routes | 227, 244, 258 | 94, 79, 67 | 0.09 | 102 |
| 12 | **Routes with the bypass,** and copied results | 239, 246, 255 | 71, 68, 71 | 0.10 | 108 |

† The hypervisor withheld CPUs.

With one of the twelve nodes stopped for 10 of every 30 ms (`make bench-weak-node`):

| Variant | Thousand requests/s per core | Write p99, ms |
| --- | --- | --- |
| Gateways that copy results | 194, 202, 216 | 146, 126, 138 |
| Strict routes | 221, 213, 242 | 106, 116, 123 |
| **Routes with the bypass** | 233, 238, 245 | 104, 96, 93 |

That region has lost 2.8% of its CPU time. It loses 9% of its rate through gateways, and 3% with routes.

## What remains

The guess that hops were most of the gap was wrong: without them, twelve nodes gain only 11%. In a profile with routes, socket calls take 0.95 µs of a request, against 0.41 µs on three nodes. Each node has four
times the client sockets and three times the replication peers.

**The target of 80% is missed: twelve nodes reach 60% of the rate per core of three.** A part of that is the machine. In one later series beside other work, one region of three served 375,000 per core. Four
independent regions of three at once served 292,000 to 337,000, and one region of twelve 259,000, which is 82% of their mean.

None of this ran on real machines, or with TLS. The simulation has no gRPC channels, so its clients use no routes. `TestFastClientBypassesGatewayAndSurvivesItsReplicaNode` checks them on real processes.
