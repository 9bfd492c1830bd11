# One unfinished HTTP/2 handshake delayed the exit of a node by two minutes

**Found by** independent testing of overload and connections at 7bd288b.

**Symptom.** After SIGTERM or a failed WAL write, a node ran on for 120 s while a client had sent only the preface.

**Cause.** A stopping gRPC server waits for the connections in their handshake, and closes none of them.

**Fix.** The listener closes them at the end of the grace period. A handshake has 20 s.

**Cost.** One registration per open connection.

**Tests.** `TestStopClosesConnectionInHandshake`.
