# The balancer

## Problem

After splits, growth or the loss of a node, cells must move without an operator. The balancer must even out five things that conflict (load, memory, disk,
replicas and leaders), keep peer sets small, and do nothing to a cluster that is balanced.

## One objective

Separate balancers for each dimension can undo each other's moves. Here every move must lower one sum, that of the squared usages of all nodes, each relative
to its regional mean. A move also pays a tolerance for its size, so the reverse move has a negative gain until the usage has changed by twice the tolerance.
Balancing starts at a tolerance of 0.2 that has lasted 15 rounds, and stops at 0.04.

In `TestGrowthConvergesWithoutOscillation`, with log-normal loads and 30% noise, doubling a region takes about 1.7 moves per cell, where 1.5 is the least for
even replica counts. A new balancer then makes none. Going from 30 to 60 nodes leaves a node with about 11 peers; the initial placement gives at most 8.

**Wrong guess:** the number of leaders first had the weight of the number of replicas. On three nodes that outweighed any gain in load: with all hot cells led by
one node, the test's load deviation stayed at 16%. The weight is now a fifth, which also lowered the load deviation after the growth above from 11% to 6 or 7%.

## What a node's CPU depends on

The load of a node was first predicted from its cells alone, because a prediction does not react to the balancer's own moves.

| Version | Run | Largest difference from the mean CPU after growing from 6 to 12 nodes |
| --- | --- | --- |
| Predicted load, and redirects of clients at 10% | One shared machine, 80,000 requests/s, one run | 21% after 50 s, and 16% after 90 s |
| Corrected by measured CPU, redirects at 7% | 12 machines, 40,000 requests/s, one run | 10% after 30 s; 5 to 14% in 16 of the next 17 windows of 10 s, and 20% in one |
| The same, at f3e6645 | One machine, 200,000 requests/s, one run | 7% after 30 s, and 4 to 8% in the next 8 windows |

The two runs differ in their machines, so the gain of the correction alone is not measured. The correction is averaged over 20 s, bounded by half the mean, and
ignored in a region without load.

Clients must move too: a node that only hosts replicas neither receives nor answers their requests. This was not measured by itself.
Hashing clients to nodes would need no balancer, but was not built: with some dozens of connections, the numbers per node would differ far more than 15% by chance.
A node instead picks streams whose rates add up to its surplus.

`Config.FollowRedirects` is off by default. Behind a tunnel, an advertised loopback address may belong to another cluster.

That first run also had a read of 1,074 ms: it waited on a replica that was being deleted, until its timeout. Such reads now fail at once and are retried.

## Dead nodes

Each node times the outages of its own peers, so the delay survives a change of balancer. A node counts as dead only if a peer has seen it down for the whole delay
and it does not answer the balancer either. Five minutes exceed a reboot; a shorter delay copies data for nothing, and costs no safety.

Rebuilding 49 replicas took 86 s, about 1.8 s for each, with two copies at a time into the one new node. Copies for a repair are not limited by `--move-bandwidth`.
