# Refused unary calls closed the connections of their principal

**Found by** independent testing of access at cc53fd0.

**Symptom.** With 1,000 puts of 1 MiB on 200 connections, a node closed 32 to 62 of them. Their watches ended, and their puts had unknown outcomes.

**Cause.** gRPC buffers the frames of a refused call until its handler has run and its status is written. The [account of requests](incomplete-messages-exhaust-node-memory.md)
charged them to the streaming budget, beyond which it closes connections. The same held for a request above the size limit.

**Fix.** The connection gives those DATA frames a stream ID that belongs to no call. gRPC then discards them at once, and still returns their connection credit, which
removing the frames would have lost. The first frame of an oversized request passes, at the charge of the unary budget, because gRPC must see its length.

**Test.** `grpcapi.TestFramesOfRejectedUnaryCallsAreDiscarded`.
