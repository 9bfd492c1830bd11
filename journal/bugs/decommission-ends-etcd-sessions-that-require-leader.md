# A decommission ended the etcd sessions and watches that require a leader

**Found by** independent testing of the clients, after the [fix for departed nodes](departed-node-keeps-revoked-grant.md).

**Symptom.** Under TLS, the decommission of a healthy node ended all 20 watches of its clients with `WithRequireLeader`, and 2 of their sessions, whose locks then expired. Without TLS, a tenth of such clients lost their sessions when their streams resumed on a node that had not joined.

**Cause.** A drained node has no grants, and refuses as `UNAVAILABLE`. That became `ErrNoLeader`, after which clientv3 does not resume such a stream. A node that starts or stops could do the same.

**Fix.** A stream ends with `ErrNoLeader` only if its node was serving at its start and at its end, and is not stopping. Otherwise the client resumes it.

**Cost.** A client whose only endpoint never starts to serve keeps retrying, as with an endpoint that is down.

**Test.** `etcdapi.TestNodeThatStartsLeavesOrStopsEndsStreamsResumably`.
