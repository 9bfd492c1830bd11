# Unreachable leases made the other leases of an etcd client expire

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** A client renewed 500 leases of a partitioned region and 50 local ones. All 50 expired.

**Cause.** A stream renewed one batch at a time, and the first failure ended it with all later requests unread.

**Fix.** Each cell has its own queue in the stream. A failure still ends the stream, because only that makes clientv3 try another node, but the other
cells answer first.

**Cost.** Responses for different cells may be in another order than their requests. Each names its lease.

**Test.** `TestKeepAliveAnswersEachCellIndependently`, cases `unreachable` and `foreign`.
