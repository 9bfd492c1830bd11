# A node kept a future etcd revision after its clock was corrected

**Found by** independent testing of the etcd API at c5dc526. a30d092 did not have it.

**Symptom.** The monotonic clock of a node stepped 10 minutes ahead while it was cut off, and it got one etcd call. After the partition and the correction of its clock,
its puts and gets failed with `InvalidArgument`, and its other headers were minutes above the revisions of later writes.

**Cause.** The survey of an isolated node estimates all clocks from its own, and raised `highestRevision` to the result. Nothing lowered that when the clock stepped back.

**Fix.** A survey lowers `highestRevision` if no clock has reached the value that it had before the survey. Calls that make no survey discard it if it is over 3 s above their estimate.

**Cost.** Headers of that node step back once. A serializable read now always reads the estimated bounds.

**Test.** `TestHeadersReturnToClusterTimeAfterClockStepsBack`.
