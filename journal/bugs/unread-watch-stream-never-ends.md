# An etcd watch stream that was not read never ended

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** After 30 s without a read it was still open, with its queued responses.

**Cause.** The timeout of the feeds no longer covered these streams.

**Fix.** An interceptor ends the call once a send has blocked for 5 s. A wait for the rate limit does not count.

**Cost.** One more goroutine for each stream.

**Test.** `grpcapi.TestEtcdWatchEndsOnlyIfItIsNotRead`.
