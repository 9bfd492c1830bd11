# A node that waited to join failed a third of the writes of Kubernetes

**Found by.** Independent testing with Kubernetes at a6f3282a.

**Symptom.** 10 of 30 creates failed while two of three nodes served.

**Cause.** clientv3 keeps each endpoint that accepts connections in its rotation, and repeats no write that a server has refused.

**Fix.** Until it serves, a node refuses the unary calls of clientv3 with the text that `isSafeRetryMutableRPC` accepts. That also covers a restart.

A closed port would keep `cutline init` and its resumption from the node. A forwarded call would lose the certificate of its client.

**Cost.** etcdctl on such a node no longer prints the hint to `cutline init`. Other clients still do.

**Test.** `grpcapi.TestEtcdClientRepeatsWriteThatStartingNodeHasRefused`, with the real client.
