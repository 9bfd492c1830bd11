# Warnings in the status

## Problem

`cutline status` had no warning and only healthy cells while budgets refused every put. It had none for a clock offset, lagging cuts, a lost
quorum or a leaderless root either. From inside an isolated region, the page said that 6 of 9 nodes were down and that no cell was behind.
The status knew only which nodes answered and which groups they led, and the page took the last cut before the partition for a current one.

## Decision

Each node adds a `health.Report` to the answer that it already sends, so a status needs no further message and still works without the root.
Package `health` derives the warnings from the reports, and the command and the page print the same list.

| Question | Options | Choice |
| --- | --- | --- |
| Which side of a partition is cut off? | The side that reaches no other region; the side with fewer nodes; the side without a root leader; the side whose regions hold no majority of the root's voters | The last. The first names both sides of two regions and neither side of a partition of two against three. Node counts do not decide where cuts continue. A deposed leader still calls itself the leader for a while, and dead voters are no partition. |
| How is a region with a common clock error found? | The offset of each wall clock; a comparison of cluster times | Both. A node's cluster time is compared with the interval from the request to the last response, so a slow answer is no offset. A silent node widens that interval by its timeout. |
| Where does the latest cut come from? | A call to the root; the reports of the root replicas | The reports. A call would wait for its timeout exactly when the root has failed, and would not show one replica that is behind. |

The options were compared by argument, and none was measured.

## Limits

- No node can distinguish a partition from the failure of the other side, so that side is `unknown`.
- The metric `cutline_region_cut_off` uses the failure detector for the root's voters only, because a scrape must not contact every node. It is
  therefore also 1 if all voters in other regions are down while their neighbors run. The status asks every node, and reports a lost quorum then.
