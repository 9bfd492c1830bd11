# A leased write took twice its timeout

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** `put --lease --timeout 5s` took 8 s behind a proxy that delayed new connections.

**Cause.** `callWrite` restarted the timeout after it had waited for the cluster time.

**Fix.** The attempts and the deadline of the request get only the remaining time.

**Cost.** None.

**Test.** `TestWaitForNodeCountsTowardsTimeoutOfUnaryWrite`.
