# Scans that waited for a rate limit filled the memory of their node

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** With a limit of 20,000, 100 scans of 4 MB each second took a node from 97 to 4,600 MiB in 20 s. None was refused.

**Cause.** A scan read its pages and then waited in `ChargePage`, where no account counted them. Feeds, etcd watches, `Observe` and `WatchCuts` waited with
their responses in the same way.

**Fix.** A stream that starts to wait reserves its rows in a `flow.Account`, and a scan keeps that reservation until it ends. A new scan or native feed is
refused before it reads while the share is full. The error is that of unread streams, which the Go client retries while its other streams advance. The same load
now takes 247 MiB.

**Cost.** Beyond about 32 large scans that wait on one node, those of the same principal are refused instead of queued.

**Test.** `TestResponsesThatWaitForRateLimitAreBounded`.
