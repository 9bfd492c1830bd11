# An HTTP header with a non-ASCII character selected the default namespace

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A put with `cutline-namespace: staging` and a trailing U+00A0 overwrote a key of `default`.

**Cause.** grpc-gateway omits a value that gRPC cannot carry, and only logs that.

**Fix.** The handler refuses such a value in any forwarded header, with status 400. It forwards only the three headers that the API uses.

**Cost.** None.

**Test.** `etcdhttp.TestUnusableHeaderIsRefused`.
