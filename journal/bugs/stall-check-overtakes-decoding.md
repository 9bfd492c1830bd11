# A stream timed out although its response had arrived

**Found by** `TestStalledWatchStaysWithoutEvidenceOfFasterLink`, which failed once under the race detector on a busy machine.

**Cause** (inferred from the code). After its timeout, a stream waits while health checks show that its bytes arrive. The first check after the last byte ended that wait, before the response was decoded.

**Fix.** The wait also covers the delivery of the bytes that have arrived, for up to 2 s after the last one.

**Cost.** A stream that stops within a response fails up to 2 s later.

**Test.** `TestStallCheckWaitsForDeliveryOfArrivedResponse`. The test that found it is unchanged.
