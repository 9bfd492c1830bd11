# Bounded rounds, and transfers without a gain

## A round of 165 nodes

With 4,000 cells and a skewed load, a round took 7-12 s. For each move it compared every replica with every node again, and repairs were requested only afterwards.

| Change | Effect on the work |
| --- | --- |
| The gain is linear in the usage of the target, so its coefficients are computed once for each replica. | Five multiplications per pair, and no division |
| Each cell is searched once. After a move, only the cell with the best earlier gain is searched again. | At most three surveys instead of one for each move |
| A round surveys at most 200,000 pairs of a cell and a node. | No growth with the product of cells and nodes |

`go test ./internal/control/placement -run '^$' -bench LargeRegion -benchtime 1x` gave these longest rounds, in one run on a busy machine: 22 ms with an even load, 31 ms with a skewed one, and
31 ms with all but one node of a zone dead. The three changes were timed only together. Decoding the reports is not included.

- A time limit was rejected, because the simulation must replay decisions.
- A survey of only the most loaded nodes was rejected. Their replicas may be unable to move, and would then hide all others forever.
- The second change is not exact: a move can raise the gain of another, which then waits for the next round. The tests of convergence pass unchanged.
- An imbalance must last 15 rounds. It ends only when all cells have been surveyed without a finding, or one in a few adjacent cells would never last.

The lowest node ID was both the balancer and a root replica, and the busiest node of every large run. Root replicas are now the last candidates. The order changes only with the feature level,
because nodes with two orders could each leave the role to the other.

## Leader changes

A healthy run on twelve machines had 107 changes of leader in 5 minutes ([large-regions.md](large-regions.md)). Those machines lose up to three cores to the hypervisor.

One cause reproduces in the simulation. While the consensus loop of a follower stalls, its node still answers pings, and its leaders see a backlog that does not shrink. After 150 ms they took
that for a slow link, and each such transfer is reversed a minute later. A slow link still returns credit marks, and a stalled loop returns none. A backlog therefore has no trend
while no mark has returned for 0.1 to 1 s.

| `TestShortStallsOfFollowerMoveNoLeader`, three stalls of 500 ms | Before | After |
| --- | --- | --- |
| New terms | 5 | 0 |
| Refused writes, of 8,825 | 53 | 18 |
| Write p99, ms | 604 | 508 |

How many of the 107 had this cause is unknown. The [saturation penalty](slow-nodes.md#weak-nodes) also moves leaders, and is unchanged.
