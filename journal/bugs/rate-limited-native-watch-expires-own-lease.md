# Under a rate limit, a native watch made its own principal lose leases

**Found by.** Independent testing of the [fix for etcd watches](rate-limited-etcd-watch-expires-own-lease.md). 7bd288b has the bug too.

**Symptom.** A client with the limit 1024 watched a prefix to which another principal wrote 40 MB. Its renewals were refused, and its lock expired.

**Cause.** The watch took each unit as soon as it was free, so the bucket stayed in deficit for the whole backlog.

**Fix.** Responses of `Watch`, `Changes` and `History` go to a deferred charge of the account, which fills only half of the bucket. Only feeds wait for it.
The queue of scan pages was rejected: it charges before the send, and the Go client leaves a watch after 4 s, so a large response would never arrive.

**Cost.** The burst of feeds is half a second. Other calls of the principal can slow them to a quarter of the rate.

**Test.** `grpcapi.TestFeedBacklogLeavesRateForOtherCalls`.
