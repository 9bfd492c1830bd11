# Clients and joining nodes accepted a 7bd288b node of another cluster

**Found by** independent testing of the fixes for backups and clients at 4267493.

**Symptom.** With `--cluster-id`, a put was acknowledged by a 7bd288b node of another cluster. Under TLS with a shared authority, a joining node registered there.

**Cause.** That release names no cluster in its stream, ignores the cluster header, and denies `DescribeNode` to a node certificate. No name counted as the right one.

**Fix.** A client sends nothing on such a stream until `LocateCells` has named the cluster. That needs a grant for any one key, which `ListAccess` reveals. A client
that expects a cluster fails the connection if it gets no name. 7bd288b answers a node certificate only with a join, which has its effect first, so a node that
knows its cluster skips such an endpoint.

**Cost.** Each connection to a 7bd288b node opens its gRPC channel, and takes two to four more round trips. Under TLS, a node that knows its cluster joins only through
an upgraded node. If the first upgraded node loses its data, it must rejoin with 7bd288b, or wait for the second.

**Tests.** `TestClientChecksClusterOfEarlierRelease`, `TestClientStaysWithClusterOfEarlierRelease` and `TestJoinSkipsEndpointThatHidesItsCluster`.
