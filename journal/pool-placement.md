# The placement of cells in node pools

## Problem

On 156 two-core servers, every node exchanged packets with every other, and a core served a sixth of what it does among 12 large ones. An emulated pool of 12 served 3.4 to 4.3 times as much for each
server, and four disjoint triples lost a third of that. The same region's balancer started 622 moves in three minutes under an even load.

All figures below are from the model in `pool_loop_test.go`, in which a move takes three rounds at any size, and each is one run. Its cells have the four classes of `workloads/control-plane.json` in key order,
with log-normal rates within a class (σ) and 30% noise in each round. The model does not reproduce the 622 moves, probably because it has no slow nodes and no failing requests.

## One balancer, or one for each pool

| Option | Result |
| --- | --- |
| A balancer in each pool, and a coordinator | Not built. Borrowing, gathering and moves between pools all need the nodes of two pools, so each would need a protocol. |
| One balancer, which asks one node of each pool for that pool's reports | Chosen. In a simulated region of 72 nodes, the balancer's node sends to 20. It still decodes one entry for each cell of the region. |

Every node used to watch the first candidate for the role, which therefore answered the pings of the whole region. "No earlier candidate is live" can be evaluated from the nearest one on, and then each node has one such watcher.

## Why an even region moved

The moves were not noise. The initial placement had equal numbers of replicas, but the classes differ up to fivefold in load and sevenfold in bytes, and a node has under eight replicas.

| Version, with 156 nodes and 400 cells | Moves in 180 rounds at σ = 0; 0.15; 0.3 | Highest initial load at σ = 0, of the mean |
| --- | --- | --- |
| Before | 147; 149; 175 | 1.48 |
| Pools, each with its own timer | 93; 100; 124 | 1.39 |
| And reads count for all voters, not for the leader | 97; 87; 109 | 1.33 |
| And the old allocator without its 32 passes | 22; 61; 110 | 1.27 |
| The new allocator instead | 19; 54; 94 | 1.18 |
| And a start tolerance of 1.0 / √replicas | 0; 0; 16 | 1.18 |
| **1.3 / √replicas** | **0; 0; 16** | 1.18 |
| 1.6 / √replicas | 0; 0; 0 | 1.18 |

- The passes of the old allocator evened out the totals, and thereby destroyed the even spread of adjacent cells. The new one gives each cell the nodes with the fewest replicas so far, and has half the code.
  It needs no fixed triples, because a pool bounds the peers.
- **Wrong guess:** that the outdated cost of reads, which put nearly all of them on 2.6 leaders for each node, was the main cause. Correcting it changed little.
- **The cost:** at σ = 0.15 the highest sustained load of a node stays at 1.19 times the mean, which 54 moves had lowered to 1.15. At σ = 0.6, the factors 1.0, 1.3 and 1.6 make 272, 196 and 173 moves, and end at 1.37, 1.37 and 1.46.
  An undivided region keeps 20%, because two hot cells on one of six nodes are worth a move.

The pools take the initial cells in turns. Contiguous runs were not built: the classes are contiguous too, so a pool would have only one class, and pools would differ by the factors above.

## The members of a pool

The balancer plans them as a pure function of the live nodes, and the root records the result only if each node is still in the pool that the plan assumed. The root itself selects the pool of a joining node, so no node of a divided region lacks one.

- With three zones, a pool carries as many cells as its smallest zone. Surplus nodes are therefore aligned: 30 nodes form 4+4+4, 3+3+3 and 3+3+3, which carry 10 shares, where three pools of 10 carry 9.
- The number of pools stays while their mean size is from 9 to 15. One pool splits at 19 nodes, and two merge at 15.
- Nothing changes while a fifth of the nodes are down. The loss of a zone would otherwise dissolve a third of the pools after five minutes.

| A region with the initial cells of 0.5 divides | Copies, with 156 nodes and 1,200 replicas | 48 and 3,000 | 21 and 600 |
| --- | --- | --- | --- |
| The nodes of a zone go to the pools in turns | 623 | 1,375 | 120 |
| **Adjacent IDs share a pool** | **169** | **312** | **59** |

The old allocator had built its triples from adjacent IDs. The chosen order is worse when a region grows from 18 to 21 nodes, with 470 copies of 1,200 against 277, because the new nodes land in one pool.
A partition of the graph of shared cells would suit both, and was not built.

## At most one copy

Only two copies run into a node at once. A cell that takes the emptiest node of that moment ignores the cells that will leave later, so each round plans all cells that span pools, and starts those that it can.

| Version, with 156 nodes and cells on arbitrary triples | Copies | Of a replica that had already moved |
| --- | --- | --- |
| All cells planned in each round | 757 | 23 |
| And the largest first | 706 | 6 |
| And the balancing of a pool skips replicas that have arrived within 300 rounds | 701 | 0, also in the next 400 rounds |

A new balancer forgets those arrivals, and a region whose load really is uneven may move a replica again later.

## Moves between pools

The first tolerance was 30%. A pool that loses one of the four nodes of a zone is 33% fuller, so each such failure moved 5 whole cells and made 22 copies instead of 7. It is now 40%.
The price is that the three remaining nodes keep up to 1.42 times the mean number of replicas until a node joins.

With three times the load on the cells of one of four pools, nothing moves for two minutes. Then 24 of its 50 cells leave, and the highest load falls from twice the mean to 1.40 times.

## Repairs

A node outside the pool counts as if it had twice the mean usage in addition. A repair therefore stays in the pool until its nodes have about three times the mean, are slow, lack space, or have failed to take that cell.
The replicas of a dead node thus go to three nodes instead of 51, as in a region of 12. Spreading them over the region would be faster for large cells, and would copy each twice.

When all four nodes of one zone of a pool die, all 31 repairs start within four rounds, on borrowed nodes. Three other pools then give up a node. That takes 109 copies in total.

## Clients

Redirects now even out the clients within each pool. A busy client has a connection to each pool, so a redirect to another pool would only add a hop. Nothing moves clients with a single connection between pools.
