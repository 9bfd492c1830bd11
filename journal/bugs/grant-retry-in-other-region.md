# A grant that was retried in another region returned another lease

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** The retry acknowledged an ID that did not exist, or granted a second lease.

**Cause.** The ID combined the request ID with the region of the receiving node.

**Fix.** A node first reads the ID that each other region would have chosen, and sends the grant there if that lease exists. The Go client marks
attempts that follow no uncertain one, and those skip the reads. A stored result now answers only its own lease ID, so no absent lease is
acknowledged.

That lookup misses an attempt that is in flight or behind a partition. The first response of a stream therefore names the region of its node, and the Go client sends
the region of its first uncertain attempt with each retry. The node derives the ID of that region, so one cell decides all attempts.

**Remaining limit.** A retry without that header can still grant a second lease. A region cannot tell it from a first attempt, which it must grant without the other regions (I8), and
refusing both would stop the grants of all such clients whenever one region is down. The caller never learns the first ID, so that lease has no keys and expires.

**Cost.** An unmarked grant with a request ID takes a round trip to the other regions. A grant of the Go client has an unknown outcome if the region of its first attempt is lost.

**Tests.** `TestGrantRetryInOtherRegionReturnsFirstLease`, `TestGrantRetryThatNamesItsRegionGrantsNoSecondLease`, `TestGrantRetryNamesRegionOfFirstUncertainAttempt`.
`TestKnownBugGrantRetryAcrossPartitionGrantsSecondLease` shows the limit.

**Later.** [Bound identities](../bound-identities.md) replaced this design after 14cca3b, and its expected-failure tests became ordinary ones.
