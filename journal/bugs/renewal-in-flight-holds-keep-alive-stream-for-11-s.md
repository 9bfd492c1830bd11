# A renewal in flight at a partition blocked its stream for 11 s

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A lease of 10 s expired, although two nodes served throughout.

**Cause.** The second attempt of the renewal had the default timeout.

**Fix.** It ends after [2 s of isolation](isolated-node-holds-etcd-reads-until-deadline.md), as every request does.

**Cost.** None.

**Test.** `etcdapi.TestIsolatedNodeEndsCallsBeforeTheirDeadline`.
