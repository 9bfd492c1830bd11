# Wrong clocks in one region stop the etcd API of all regions (open)

**Found by.** Independent testing of the [fix of header order](etcd-header-omits-write-to-other-cell.md), which introduced it. 7437957 has it only with two regions.

**Symptom.** One of three regions restarted while cut off, with its wall clocks 10 s ahead. Every etcd call on keys then failed with
`FAILED_PRECONDITION` in all regions, also after the repair of the clocks.

**Cause.** The cluster time of such a region stays ahead, and every measured offset counted for the time bounds.

**Fix.** None that keeps the order. 7437957 ignored clocks of a minority that were over 1 s ahead. Its headers then omitted the native writes
to the cells of those clocks. That wrong answer is worse than the outage, so it was undone.

A header must be at or above a write that the region ahead has acknowledged, and below all later writes of the others. So one of these
must happen, whatever the number of regions:

| Option | Assessment |
| --- | --- |
| The etcd call waits out the offset, or fails | Chosen. |
| The region ahead delays or refuses its native writes | One etcd call anywhere would end the availability of its cells. |
| The other regions adopt its time | One wrong region would move the revisions of all for good. |
| Each call asks that region whether it has acknowledged a write | It helps only while the region is idle. Not built. |

A single node [no longer has that effect](wrong-clock-of-one-node-fails-etcd-calls.md), unless it has assigned revisions that are ahead.

**Test.** `peer.TestKnownBugLeadOfOneRegionExceedsCommitWaitOfEtcdAPI`. `TestTimeBoundsCoverWriteOfRegionThatIsFarAhead` shows the order.
