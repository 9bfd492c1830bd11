# An idle keep-alive stream stayed on an isolated node

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** The stream ended only at its next renewal, after a third of the TTL.

**Cause.** It waited only for requests, as did a watch stream before its first one.

**Fix.** Both end after [2 s of isolation](isolated-node-holds-etcd-reads-until-deadline.md).

**Cost.** Two checks a second for each keep-alive stream.

**Test.** `etcdapi.TestIsolatedNodeEndsIdleStreams`.
