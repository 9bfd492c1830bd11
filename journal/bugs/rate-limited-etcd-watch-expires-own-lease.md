# Under a rate limit, an etcd watch made its own principal lose leases

**Found by.** Independent testing of the [charge for etcd watches](etcd-watch-exceeds-rate-limit.md), which introduced it. No release had it.

**Symptom.** A client with the limit 1024 watched a prefix with `prev_kv`. Another principal deleted its 20 MiB, and the client's lock expired.

**Cause.** The whole response was charged at once, and renewals waited 20 s for that deficit.

**Fix.** A response above 8 units goes through the queue of scan pages before it is sent, which leaves half of the bucket to other calls.
Charging after the send would give each new stream one response of any size without delay.

**Cost.** A large response arrives only after its charge, and waits behind the principal's other pages.

**Test.** `grpcapi.TestLargeEtcdWatchResponseLeavesRateForOtherCalls`.
