# Rate-limited scans beyond the share of their principal timed out

Found by independent testing of the [bound on waiting scans](rate-limited-scans-exhaust-node-memory.md), which introduced it. Of 48 concurrent commands, 17 exited 5.

**Cause.** The Go client repeats the refusal only while its own other scans advance, but these were in other processes.

**Fix.** The refusal has `retry_after_ms`, with which the client waits for its turn until the deadline of its context. All 48 then finish in 71 s, as on 0.4.

**Cost.** The waiting scans are admitted in no order. The client of 0.4 still gives up after its timeout.

**Test.** `TestScanWaitsForItsTurnUnderRateLimitBeyondTimeout`.
