# Wrong clocks in one region stopped the etcd API of all regions

**Found by.** Independent testing of the [fix of header order](etcd-header-omits-write-to-other-cell.md), which introduced it. No release had it.

**Symptom.** One of three regions restarted while cut off, with its wall clocks 10 s ahead. Every etcd call on keys then failed with
`FAILED_PRECONDITION` in all regions, also after the repair of the clocks.

**Cause.** The cluster time of such a region stays ahead, and every measured offset counted for the time bounds.

**Fix.** A node that is within 1 s of most measured clocks in more than half of all regions ignores clocks that are over 1 s ahead of it.
Clocks that are behind still count, because they catch up. A node that is ahead thus waits for the others or fails, and so does a call on
one of its cells. All etcd calls that succeed remain ordered.

**Cost.** A header can omit a native write to a cell of an ignored clock. One of two regions is no minority: neither side can tell that it
is right, so both still fail above 3 s.

**Test.** `peer.TestFullClockSpreadOmitsOnlyOutliers`.
