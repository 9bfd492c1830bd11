# A node kept each closed gRPC connection in memory for 40 s

**Found by** independent testing of the fix of unfinished handshakes at 4acbdf5.

**Symptom.** 800 short TLS connections a second raised the memory of a node from 42 to 404 MiB.

**Cause.** The callback that closes a connection at a stop was released by a timer.

**Fix.** Closing the connection releases it.

**Cost.** None.

**Tests.** `TestClosedConnectionIsReleased`.
