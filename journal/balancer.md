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

The two runs differ in their machines, so the gain of the correction alone is not measured. The correction was averaged over 20 s, bounded by half the mean, and
ignored in a region without load. It has since been [removed](#moves-that-never-ended).

Clients must move too: a node that only hosts replicas neither receives nor answers their requests. This was not measured by itself.
Hashing clients to nodes would need no balancer, but was not built: with some dozens of connections, the numbers per node would differ far more than 15% by chance.
A node instead picks streams whose rates add up to its surplus.

`Config.FollowRedirects` is off by default. Behind a tunnel, an advertised loopback address may belong to another cluster.

That first run also had a read of 1,074 ms: it waited on a replica that was being deleted, until its timeout. Such reads now fail at once and are retried.

## Moves that never ended

On 12 machines with 400 cells, the balancer made 469 moves during a load of 150M keys and the first minute of traffic.
About nine in ten changed a leader. A model in which each round sees the result of the earlier moves
(`closed_loop_test.go`) showed four causes.

| Cause | Change |
| --- | --- |
| The correction was measured CPU minus predicted load. CPU is mostly a fixed cost, so a move lowered the prediction, and the correction rose by nearly as much, up to its bound. | The correction is removed. 33a7810 has its code. |
| An average over 20 s follows a hot spot of 60 s, and the write position of a bulk load. | A cell's rate is the minimum of 8 windows of 10 s. Differences are relative to all load, sustained or not. |
| A bulk load fills some cells before others. | Sizes are not updated while the region's memory grows by over 0.25% in 10 s. |
| Balancing ended only after 15 s in which no move was worth 4%, and usage drifts by more. | It ends 40 rounds after the last difference of 20%. |

### Each change's own gain, in the model

The hot spot has 5% of the traffic of 400 cells on 12 nodes, and moves every 60 rounds; there are three seeds. For the
first row, CPU was two thirds fixed cost, and half of the processors had half the speed. The bulk loads fill 24, 48 and
396 cells with 1, 4 and 12 sequential writers. Copies take three rounds at any size, which overstates the copied shares.

| Version | Hot spot: moves in rounds 1-120 | In rounds 121-420 | Bulk load: data copied, % |
| --- | --- | --- | --- |
| Before | 162, 161, 174 | 94, 131, 163 | 93, 96, 60 |
| Before, without the correction | 45, 23, 33 | 86, 90, 68 | 118, 101, 21 |
| All changes | 0, 18, 0 | 0, 0, 0 | 0, 1.2, 0.3 |
| With one window instead of the minimum of 8 | 46, 27, 44 | 54, 65, 67 | 7.2, 36, 17 |
| With differences relative to sustained load only | 12, 19, 0 | 0, 0, 0 | 0, 1.2, 0.3 |
| With sizes updated during the load | 0, 18, 0 | 0, 0, 0 | 5.7, 12, 2.1 |
| With the earlier end of balancing | 0, 17, 0 | 0, 0, 0 | 0, 1.2, 0.3 |

The remaining moves are probably from the first 80 rounds, in which a new balancer has few windows to compare.

**Wrong guesses.** The endless balancing mode looked like the main cause, but its limit gains almost nothing once the
inputs are stable: 7 late moves against none in `TestBalancingEndsDespiteDrift`. It stays, because it bounds the moves
for any input. And removing the correction alone made two of the three bulk loads worse.

A longer average was not built: a hot spot that is large enough passes any threshold, and is then chased after it has gone.
In the simulation, three hot spots in a row caused 39 moves before, and none now (`TestBalancerIgnoresMovingHotSpot`).

### With real processes

Both versions ran at the same time, each on 16 CPUs of one otherwise idle machine, and shared its disk. They swapped
CPUs between runs. The commands are in [The list of earlier figures](earlier-figures.md#placement).

| Scenario | Figure | Before | After |
| --- | --- | --- | --- |
| `balance`: three nodes of 1 CPU and three of 2; one run | Replica and leader moves during the load | 77 and 39 | 11 and 0 |
| | Data copied during the load | 12.3% | 0.8% |
| | Duration of the load, s | 85 | 90 |
| | Moves in the first 2 minutes of traffic | 36 and 21, which copied 7.1% | 0 |
| | Moves in the next 2 minutes | 0 | 0 |
| | Write and read p99, ms | 13.7 and 10.5 | **18.8 and 15.6** |
| `grow`: from 6 to 12 nodes | Time until the CPU is within 15%, s | 40, 40, 40 | 30, 40, 40 |
| | Last CPU deviation, % | 9, 8, 10 | 9, 10, 9 |
| `saturation` from one cell | Requests/s in the last 10 s | 1.08M, 1.21M | 1.29M, 1.27M |

**The cost.** The correction did unload the small nodes, and without it their region's p99 was about 5 ms higher. It gained nothing
on equal nodes. It was removed nevertheless, because it cannot tell a busy node from one with a high fixed cost, and the earlier balancer copied a
fifth of the data in that run. A node that really delays requests is demoted by its peers. Shares in proportion to a fixed
capacity, such as the number of cores, could regain that latency without feedback; they were not built.

## Dead nodes

Each node times the outages of its own peers, so the delay survives a change of balancer. A node counts as dead only if a peer has seen it down for the whole delay
and it does not answer the balancer either. Five minutes exceed a reboot; a shorter delay copies data for nothing, and costs no safety.

Rebuilding 49 replicas took 86 s, about 1.8 s for each, with two copies at a time into the one new node. Copies for a repair are not limited by `--move-bandwidth`.

## The exact rules of a round

A region's balancer is its live node with the lowest ID, among those without a root replica if there is one. It collects a report from the region's nodes
every second, through another node if a link is broken, and requests moves of the cells that they lead, in this order:

A healthy region with less than one request/s for each cell skips one round for each 2,000 cells, until the directory changes or a node is down.

A repair waits for no move: repairs, mirrors and other moves each copy two checkpoints into a node at once. A move that delays the repair of its own
group is cancelled, and starts again afterwards.

Repairs are requested before the rest of a round is planned. For all but repairs and space, a round compares at most 200,000 pairs of a cell and a node,
so a region of 165 nodes takes its cells in turns of 1,200.

After a move has failed, as behind a broken link, the next one takes another node if there is one. A node without [cluster time](../docs/fault-model.md#clocks),
such as the only one of its region, can get a mirror but no voter.

A replica is removed only once its successor has caught up. A cell that changes its region keeps one former voter as a mirror if it needs one.
Mirrors that a rule no longer lists stay until the cell has replicas in as many other regions as the rule names.

Balance covers load, memory, disk, and the numbers of replicas and leaders. Only usage that lasts counts:

- **Load** is predicted from the reads and writes that a cell has sustained for 80 s. A burst, or a hot spot that moves
  every minute, causes no move. A cell that has just split is judged by its time since the split, so the parts of a hot
  cell spread sooner. The same holds for all cells in the first 80 s of a new balancer.
- **Memory and disk** count in bytes. While a region's data grows by more than 1.5% a minute, as in a bulk load, cells
  count with their earlier sizes. Moves for space always use the current sizes.
- **A target** of a move for balance or space needs room for the most unflushed history and retry results that each of its cells has had in 80 s.

Each balancer also spreads the mirrors of its cells over the nodes of each mirror region, to within 20%.
All nodes of a region get equal shares, whatever their processors and budgets, so give them equal sizes.

Once the difference is below 20%, balancing continues towards 4% plus one cell for at most 40 s, not counting the time
that it waits for copies. A moved cell stays for 30 s, and a target that already shares cells with the other replicas
is preferred, which keeps the number of peers small. Each move is logged as `moving a cell`, with its reason.
`cutline_balancer_moves_total` counts the moves, and `cutline_move_copied_bytes_total` the bytes that they have copied
to a node, with [older history](../docs/placement.md#older-history) and without repairs.

**Slow nodes.** A node that its peers have demoted hands over its leaderships and clients by itself. The balancer copies
nothing to compensate, and sends it no leaders, clients or replicas until it recovers. The exception is a lost replica
that no healthy node can take. A rule or a decommissioning that needs the slow node waits for it.
