# A long replica name exhausted the memory of a node

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** A `Get` whose `replica` had 30 MiB took 2 GiB.

**Cause.** No check bounded the field, and the error quoted it.

**Fix.** An interceptor bounds every string, byte string and list of a request, and its unknown fields, before the handler runs. A field
without its own limit has a default one. Operations and watches are checked one by one instead.

**Cost.** One reflective pass over each request that is not an operation. A name has at most 1,024 bytes.

**Tests.** `grpcapi.TestEveryFieldIsBoundedBeforeItsHandler`.
