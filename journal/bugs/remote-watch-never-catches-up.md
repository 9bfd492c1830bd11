# A watch of another region never caught up

**Found by** independent testing of feeds at a30d092.

**Symptom.** After a partition of 7 s, a watch of a remote prefix with 300 KB/s of writes fell ever further behind and expired, if its node served 50 gets per second. Remote replays and etcd ranges ran at 220 KiB/s.

**Cause.** Beside foreground requests, a background page has the allowance of 5 ms, which was the minimum of 16 KiB. A stream has one page in flight, so it got that once per round trip. The rate
grows only while it is used, so it never did.

**Fix.** A page of a feed between regions also has the allowance of their round trip, on the gateway and on the serving node. For scans, that [was undone](relayed-scans-collapse-on-limited-link.md).

**Cost.** Such a page is a larger burst on the links of both nodes. The rate still halves if that delays foreground requests, and the page with it.

**Test.** `TestRemoteWatchCatchesUpAboveFloorRate`.
