# One silent gRPC connection failed every scan

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** After one TCP connection dropped its packets, all scans, feeds and pin changes of a client timed out, while its gets succeeded.

**Cause.** Only the frame connection was pinged, and its successes kept the endpoint preferred.

**Fix.** A channel with RPCs and no input for 1 s gets a health check. After 3 s more without a byte, the client replaces both connections. That time doubles with each failure within a minute, so that a large request gets through a slow link. The keepalive of gRPC would not do: its minimum interval is the whole default timeout.

**Cost.** Up to one health check per second and connection.

**Test.** `TestSilentChannelIsReplaced`, `TestSlowChangeDoesNotFailChannel`.
