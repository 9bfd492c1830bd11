# The error for a long key exceeded the metadata limit of gRPC clients

**Found by.** Independent testing of clients at 7bd288b.

**Symptom.** A failed condition on a key of 2,300 bytes arrived as `INTERNAL`, without its `Error` detail.

**Cause.** The trailers held the message, with the quoted key, three times.

**Fix.** `GRPCStatus` and an interceptor abbreviate a message to 1 KiB, starting with its quoted parts. Abbreviating in `Errorf` was
rejected: the size of a transaction's error counts towards its cost limit, so replicas of two releases could diverge.

**Cost.** A long message shows only the start and the end of its keys.

**Tests.** `grpcapi.TestErrorsFitInDefaultMetadataLimit`.
