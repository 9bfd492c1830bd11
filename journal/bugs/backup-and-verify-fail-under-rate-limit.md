# Backup and verify timed out under a rate limit

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** Under a limit of 1,024, `backup` exited 5, and `verify` reported healthy replicas as unreachable.

**Cause.** A page was charged at once, which left the bucket a second in deficit, and its waiters had no order. One of several streams starved for its
timeout, and new calls were refused meanwhile.

**Fix.** Pages are charged in parts and in order of arrival, before they are sent, and leave half of the burst to other calls. A waiting stream sends
a response without rows twice a second, which the client counts as progress. Order alone is not enough: 24 digests need 24 s. A watchdog for the whole
command would not help the separate workers of a divided scan.

A backup of 20,000 leases then still failed, because some of its concurrent requests for leases starved. Those, and the requests of a restore for
leased rows, now share one timeout without progress.

**Cost.** A limited scan gets half of the burst. Clients of 7bd288b still time out on a digest that waits.

**Tests.** `tests.TestBackupAndVerifyOutlastTheirTimeoutUnderRateLimit`, `bulk.TestOverloadedRequestFailsOnlyWithoutProgressOfOthers`.
