# A future cut was reported as a missing response

**Symptom.** On a healthy cluster, `cutline cut show` of a future cut failed with "no response from the peer".

**Cause.** A root replica holds such a request for 1 s before it answers that the cut is not yet published. The client library
gives its first attempts at most 1 s, so the call timed out before that answer.

**Fix.** A call with little time left first asks without waiting (`flagNoWait` in `internal/root/protocol.go`), and keeps that
answer as the reason for its timeout. It costs one more round trip to the nearest root replica if the cut is not yet published.

**Test.** `root.TestFutureCutIsReportedAsUnpublished`, for timeouts from 30 ms to 5 s, and `tests.TestInvalidCommands`.
