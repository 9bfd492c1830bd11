# A busy client kept retrying on an isolated node

**Found by.** Independent testing of the clients at 7bd288b.

**Symptom.** With its first region isolated, a client that also read local keys failed half of its remote puts.

**Cause.** A node that serves other calls is not demoted, and a call avoided only the endpoint of its last attempt.

**Fix.** Each operation and RPC remembers all endpoints that have failed it, and prefers an untried one. After two have failed, the client connects to the next two.

**Cost.** Those connections stay open for 15 s.

**Limit.** Each call still starts on the preferred node. If every attempt runs into its timeout, the default of 10 s covers five endpoints.

**Test.** `TestCallPassesNodesThatServeOtherCalls`.
