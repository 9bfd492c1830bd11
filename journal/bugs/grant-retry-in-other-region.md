# A grant that was retried in another region returned another lease

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** The retry acknowledged an ID that did not exist, or granted a second lease.

**Cause.** The ID combined the request ID with the region of the receiving node.

**Fix.** A node first reads the ID that each other region would have chosen, and sends the grant there if that lease exists. The Go client marks
attempts that follow no uncertain one, and those skip the reads. A stored result now answers only its own lease ID, so no absent lease is
acknowledged.

**Remaining limit.** A retry grants a second lease if the first region does not answer within 1 s, or if its lease is not live at that instant.
Refusing is not possible for all callers: a region cannot tell a retry from an unmarked first attempt, which it must grant without the other regions.
The caller never learns the first ID, so that lease has no keys and expires.

**Cost.** An unmarked grant with a request ID takes a round trip to the other regions.

**Test.** `TestGrantRetryInOtherRegionReturnsFirstLease`; `TestKnownBugGrantRetryAcrossPartitionGrantsSecondLease` shows the limit.
