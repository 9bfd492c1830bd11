# Initial placement

## Problem

Within a region, leaders and replicas should be even, a node should have few peers so that its frames are full, and a failed
node's leadership should still spread over several nodes. Zones may differ in number and size.

## Options

Each node belongs to about four node sets, built greedily across zones. Nodes take turns to lead consecutive cells, so leader
counts never differ by more than 1. The options differ in how a cell selects among its leader's sets. The figures are from
`TestLoadIsBalancedOverFewPeers`, for 165 nodes in 3 zones; spread is the highest minus the lowest replica count.

| Selection | Spread, 400 cells | Spread, 2,400 cells | Peers of node 1 |
| --- | --- | --- | --- |
| Least loaded set, then least used; once | 3 | 4 | 8 |
| The same, reconsidered in 8 passes | 3 | 1 | 8 |
| Least loaded set, ties rotated; 32 passes | 1 | 1 | 2 |
| Least loaded, then least used, ties rotated; 32 passes | 1 | 1 | 8 |

The last is used. The third looked as good until the peer count showed that node 1 had all its cells on one set, so two nodes would
inherit all of its leadership. The test now requires several distinct second voters.

## The root

With six regions, the non-voting replica is in the last region by name. `init` does not know the delays between regions, so it cannot
select the region whose absence from the quorum costs least. On `workloads/regions.json` with the leader in r00 the quorum is
r01 and r02 (80 ms), whether r03 or r05 is left out.
