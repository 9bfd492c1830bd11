# The watches of a rate-limited principal timed out

**Found by** independent testing of locks and rate limits at d18a5da.

**Symptom.** Four of six busy watches exited 5.

**Cause.** All feeds of a principal polled for the end of its deferred charge, so some lost every time. A waiting stream was also silent, and the client leaves a node after 4 s.

**Fix.** Responses wait in a queue, which any of them advances. A waiting stream gets a response without changes twice a second: `rate_limited` for `Watch`, which the Go client counts as
progress, and the existing forms for `Changes` and `History`.

**Cost.** A limited response can wait 50 ms longer. The progress of an idle watch waits for one response of each busy stream. Earlier Go clients ignore the field, and still time out.

**Tests.** `grpcapi.TestRateLimitedWatchesTakeTurnsAndGetHeartbeats`, `client.TestWaitForRateLimitDoesNotEndWatch`,
`tests.TestBusyWatchesOfRateLimitedPrincipalSlowDown`.
