# Unary responses were outside every memory bound

- **Found by** independent testing of memory limits at 7bd288b.
- **Symptom.** 1,500 concurrent gets of 1 MiB on one connection took a node with 4 MiB of data to 3.6 GiB.
- **Cause.** A handler releases its credit when it returns, and gRPC then queues the response.
- **Fix.** Each response with rows counts until gRPC frees its buffer. A connection that holds more than remains of 256 MiB gets errors instead of further rows, so a slow client does not block
  others. gRPC 1.86 does not free the buffers of a closed connection, nor one that it queues just after a cancellation. The end of the connection and a finalization callback release those.
- **Cost.** A stats handler adds allocations to each gRPC call and message; the time was not measured. Above the limit, a write with a response of 4 KiB or more has an unknown outcome.
- **What remains.** The messages of watch streams are not in this account. Requests have [their own](incomplete-messages-exhaust-node-memory.md).
- **Tests.** `TestUnreadUnaryResponsesAreBounded`, `TestCollectedResponseLeavesTheAccount`.
