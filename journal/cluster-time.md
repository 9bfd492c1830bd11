# Cluster time

Revisions never decrease, so a step forward of cluster time is permanent. One wrong wall clock must therefore not move it, and a cluster must still follow a real step,
such as the end of a long downtime. [The fault model](../docs/fault-model.md#clocks) has what an operator needs. These are the rules that result.

## The exact rules

Cluster time runs on the monotonic clock, within 100 ms of the median of
a node's regional peers. A node that is ahead runs 10% slower until it agrees. So does a region that is ahead of its own wall clocks and of most regions.
A node steps back only if it is over 1 s ahead of both
the cluster times and the wall clocks of most of them. Revisions never decrease, so a step forward is permanent, and cluster time takes only these:

| Step forward | Condition |
| --- | --- |
| Up to 1 s | Most wall clocks of the region show it. Such steps share a budget of 1 s, which refills in 33 minutes. |
| Larger | The wall clocks of most regions, and of at least two, have agreed on it for 8 s, or an operator accepts it. |
| To the cluster time of a regional peer | Most wall clocks of the region have reached it, as after a suspend of the other machines. |
| Up to 7 days, once | The only region has started with implausible wall clocks, and most of them have become plausible. |
| To the cluster time of most regions | The region, or a node that no regional peer answers, is more than 1 s behind it. |

On Linux, the monotonic clock of a node includes the time for which its kernel was suspended, so such a suspend is a pause. A cluster of one region stays behind if a hypervisor has stopped all clocks of its machines.

A starting node proposes nothing until a regional peer answers a ping within 1 s; it needs neither the root nor another region.
The only voter of a recovered cell [may ask another region instead](bugs/isolated-sole-voter-starts-at-wrong-wall-time.md), and that of the root needs no other node. A starting node takes the first of:

1. The time of a regional peer that is already serving.
2. The time of the other regions, if the wall clocks of its region are implausible or more than 1 s ahead of it. The node waits up to 2 s for them.
3. The lower median of the plausible wall clocks of its region. A plausible one is 0 to 7 days after the last time that its node recorded.
4. The wall time of its region, if that of most regions, and of at least two, agrees.
5. The last recorded time. `cutline status` then warns of a clock offset.

Cuts, history and pins age only by [time that the root has measured](../docs/retention.md#downtime-and-clock-steps). A root leader that is
more than 2 s from the median time of the regions seals cuts with that median; of two regions, the lower one counts.

## Requests that are ahead

A write waits while its `after_revision` is more than 1 s ahead of the cluster time of the node that received it or of the cell's leader.
It is invalid if it is more than 5 s ahead of both the cluster time and the wall clock of the receiving node. After a suspend, only the first is behind, so the write is refused. A region whose time is wrong therefore cannot move the cells of another.
A read or a watch as of a future time waits for that time.
