# An isolated node presented its old view as current

**Symptom.** In a partitioned region, a plain `scan` returned an overwritten value and exited 0. An etcd watch of another region's key stayed
silent, even if it required a leader.

**Cause.** A root replica without a quorum keeps its last cut, and nothing compared that cut with the time. No range is lagging in it, because lag is
measured from the seal time. A watch named its silent cells in `lagging`, which the etcd API cannot express, and only the Go client had a timeout.

**Fix for cuts.** Each request that defaults to the latest cut sets `require_current`. The node refuses the cut if it was sealed more than 2 s ago, or
if a range of the request is lagging in it; the second case is the same fault, seen from the other side of the partition. The replica also
[confirms the cut](isolated-node-serves-superseded-cut.md) with the root leader.
`ResolveSnapshot` read only the first key of its range, so `backup` and `scan --divide` needed the check for the whole range. `cut latest` still answers, because
it is how an operator sees the lag.

**Fix for watches.** The node fails a watch as `UNAVAILABLE` once silent cells have blocked all of it for 5 s. The etcd API then ends the stream: with `ErrNoLeader` if the caller
requires a leader, on which clientv3 closes the watch, and otherwise with an error on which it resumes. An unordered watch with one reachable
cell continues, because a region must keep its watches without the others. Change feeds already ended after 3 s without a cut.

Such a watch then stayed on the isolated node, although another endpoint had its remote keys. The Go client now probes a lagging range on its other endpoints,
and moves the watch after a success. Moving without a probe would interrupt every watch whenever one cell is down. Demoting the node would also move the
client's writes away from the only side that serves them.

**Tests.** `tests.TestStaleLatestCutIsRefused`, `tests.TestUnorderedWatchDeliversBothSidesOfPartition` and `tests.TestFeedsOfIsolatedNodeEnd`.
