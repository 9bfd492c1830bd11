# The other calls of a client made its locks expire

**Found by** independent testing of locks at ae64f4ee.

**Symptom.** A client with one endpoint lost all its locks in a healthy region after 10,000 leased puts to a partitioned one, or with 4,200 idle feeds.

**Cause.** All calls share one gRPC connection, of which the node ran 4,096 at a time. gRPC queued renewals behind the others.

**Fix.** The client runs at most 4,096 other calls on a connection, and the node permits 256 more. Renewals of leases and pins, lock checks, the operation stream and health probes use those.
A second connection was rejected on paper: each lock holder would have one more, and it would need probes of its own.

**Cost.** One channel operation for each call outside the operation stream. With a node of 0.4, nothing is reserved.

**Test.** `client.TestRenewalsAndLockChecksPassFullConnection`.
