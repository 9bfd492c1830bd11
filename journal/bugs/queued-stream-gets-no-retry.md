# A queued stream got no retry when its node failed

**Found by.** Independent testing of streams at 1587443.

**Symptom.** A small scan and a change feed had waited for 12 s behind a large scan on a slow link. When their node was killed, both failed without trying another endpoint.

**Cause.** [The wait](concurrent-streams-time-out-on-slow-link.md) suspended the watchdog, but still used up the time for retries.

**Fix.** After a failure of the transport, or an error that arrives late, the timeout restarts at the last input of the connection, if that is in its second half. It does not if a health check has shown that no response was queued.

**Cost.** A stream whose connections fail repeatedly may end up to three timeouts later, as with heartbeats.

**Test.** `TestQueuedScanResumesAfterFailureOfItsNode`.
