# Rate limits ignored the size of etcd responses and of requests

**Found by.** Independent testing of the etcd API at 7bd288b. The requests were a lead from reading the code.

**Symptom.** An etcd watch received 100 MiB in 2 s at a limit of 1 MiB/s. A large request of a call, and the `end` of an operation, cost one
unit. clientv3 did not recognize some denials.

**Cause.** Only responses with generated `SizeVT` methods, and the key and value of an operation, were measured. The interceptors did not
convert their errors.

**Fix.** Every request, operation and response is charged by its encoded size. An error [has at most 1
KiB](error-for-long-key-exceeds-grpc-metadata-limit.md), which the unit of its call covers. Denials and rate refusals of etcd methods become
etcd's errors.

**Cost.** A principal with a limit may need a higher one for its etcd watches.

**Tests.** `grpcapi.TestRateLimitChargesEverySize`, `grpcapi.TestEtcdCallsGetEtcdDenials`.
