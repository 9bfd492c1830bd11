# A principal with a grant could exhaust the memory of a node with incomplete messages

**Found by** a review of the [bounds on repeated fields](txn-lease-checks-exhaust-memory-without-grant.md).

**Symptom.** A node buffered 32 MiB for each of 4,096 calls on each connection. Complete unary requests had no total either, and an invalid
unary write cost no rate limit unit.

**Cause.** gRPC 1.86 returns connection credit as soon as a frame arrives, and has no hook for a partly received message. Writes were charged only as
operations, which an invalid request never becomes.

**Fix.** The connection observes the HTTP/2 frame headers in both directions, and charges each call until its stream is closed on the wire. It passes gRPC one frame
at a time, which ties the tap handle of a call to its stream ID. A unary call reserves its announced length before its handler receives anything, or is
`OVERLOADED`. Streams are charged as they arrive, and lose their connection above the share. Plain frames [wait](burst-of-large-frames-collapses-on-input-share.md). Each principal gets half of what the others
leave. A unary call that ends without any charge pays for its size, and gets the refusal of the rate limit in place of its error.

| Option | Result |
| --- | --- |
| Stop reading HTTP/2 above the budget | Rejected: interleaved messages would each wait for the others, and pings would stop too. |
| Charge unary requests as they arrive | Rejected: clients interleave their calls, so an honest burst would fail as a whole. |
| Release when the handler returns | Rejected: gRPC keeps a stream and its window until the client reads the status. |

**Cost.** Two locks and a few allocations for each gRPC call; the time was not measured. One principal has at most 128 MiB, or about 30,000 unary calls, open on a
node. Metadata is limited to 64 KiB. The decoded copy of a request is not counted.

**Tests.** `grpcapi.TestIncompleteMessagesOfOnePrincipalAreBounded`, `TestIncompleteFramesOfOnePrincipalAreBounded`, `TestReceivedUnaryRequestsAreBounded`,
`TestProcessedMessagesOfStreamLeaveTheAccount`, `TestInvalidUnaryCallsCostRateLimitUnits`.
