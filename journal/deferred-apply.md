# Replication that does not wait for apply

## Problem

Two goals suggested that a consensus loop should log and acknowledge without waiting for apply. A cell with two slow voters should keep committing, and saturated puts leave 22% of the CPU time idle. **Neither experiment is in the product.**
The machine was shared with other work, at a load average of 130-290 on 32 CPUs, so only differences that repeat count.

## A node that is short of CPU time

In 075a41c9, a node that lacks half of its CPU time queues the followers with committed entries. Each turn applies that queue for 250 µs, and then reads its sockets again.
A follower with more than 4,096 unapplied entries is applied at once, and so is every follower while the node exceeds its memory. [An earlier attempt](leadership-penalty.md#acknowledging-before-applying) had gained nothing, before clients could leave slow nodes.

Three one-core nodes, in alternating runs of 8-9 s:

| Scenario, requests/s | Failed requests without it | With it | Forwarded operations for each request |
| --- | --- | --- | --- |
| `two-slow=25`, 150,000 | 145,000; 0 | 191,000; 211,000 | 0.08; 0.25 |
| `two-slow=25`, 170,000 | 31,000; 36,000 | 467,000; 106,000 | 0.09; 0.23 |
| `two-slow=12`, 150,000 | 666,000; 717,000 | 569,000; 693,000 | 0.04; 0.08 |
| `slow-and-silent=12`, 150,000 | 0; 71,000 | 41,000; 71,000 | 0.05; 0.07 |

**It loses.** The forwarded operations double or triple. We infer that the deferred followers fall behind, and forward the reads that they would have answered, which costs more than the apply that it postpones.
The work is also only postponed. It could pay only on a node that has no client left, and the [limit on penalties](leadership-penalty.md) keeps the clients on one of two slow nodes of three. Larger regions were not run.

## Saturated puts

`write-only.json` ran on three nodes of four CPUs, with 96 cells, 1M keys, 240 clients and data on tmpfs, for 6 s. The generator took 2.1-2.8 cores of the same 13 CPUs, and no loop was pinned.

| Variant | Thousand puts/s | Cores of each node | `read-mostly.json`, million requests/s |
| --- | --- | --- | --- |
| The product, with 30,000 in flight | 692, 747, 693 | 2.4 | 2.53, 2.61 |
| Two consensus loops, by `coreCount/4+1` in `NewLoopSet` | 861, 820, 772 | 2.9 | 2.35, 2.35 |
| The product, with 90,000 in flight | 949 | 2.3 | |

| Profile of one node of the first row | Cores |
| --- | --- |
| Client loops, and the sockets and messages of the consensus loop | 0.79 |
| The end of the consensus loop's turn, which proposes and applies | 0.44 |
| The apply worker and the loop's share of its jobs, which is partly in the previous row | 0.32 |
| Flushes | 0.34 |
| The WAL | 0.10 |
| All | 2.17 |

- **The consensus loop is not full.** Three times the requests in flight give a third more puts from the same CPU time, at twice the latency. We infer that 30,000 requests move through the stages in a few large batches, so that the stages take turns.
- **A second loop gains 10-24% for puts, and costs 7-10% for reads.** It [gains nothing in the main job](loops.md#roles-and-pinning), so it is not the default.
- **Twice the rate is out of reach by scheduling.** A put costs each node 3.4 µs with 30,000 in flight, and 2.4 µs with 90,000. Removing all of the idle 22% would give 1.28 times the rate. Twice needs about a third less CPU time for each put as well.
  Apply is a fifth of that time, and flushes are a sixth.
