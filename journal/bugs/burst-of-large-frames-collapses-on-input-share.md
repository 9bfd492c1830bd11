# A burst of large puts from many Go clients failed instead of slowing down

**Found by** independent testing of access at cc53fd0.

**Symptom.** 700 clients of one principal each put 1 MiB once, on 3 cores. 407 puts timed out after 30 s. 7437957 completed all in 15 s.

**Cause.** The [bound on incomplete frames](incomplete-messages-exhaust-node-memory.md) charged bytes as they arrived. A node reads its connections in turn, so all partial
frames filled the share together, and it ended whichever connection grew next. The client sent its whole value again.

**Fix.** Once 64 KiB of a frame have arrived, it reserves its announced length, and can then always complete. Without that reservation the connection holds none of the budget,
is not read, and tries again with each heartbeat. What it has already read counts against a second budget, and only an excess of that one ends it. The burst completed within 12 s in 2 of 2 runs.

**Cost.** A waiting connection delays its small requests too, and waiters are admitted in no order. The second budget holds about 2,000 waiting TLS connections of one principal.

**Tests.** `grpcapi.TestIncompleteFramesOfOnePrincipalAreBounded`, `stream.TestInputOfWaitingConnectionsIsBounded`.
