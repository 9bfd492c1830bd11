# An isolated node held etcd reads until their deadline

**Found by.** Independent testing with Kubernetes at a6f3282a.

**Symptom.** A third of kube-apiserver's reads took 60 s, or failed.

**Cause.** Each attempt got the whole deadline of its call, although the node knew that it reached no leader.

**Fix.** A request ends once `MayReachLeader` has been false for 2 s: as `ErrNoLeader`, or as `ErrTimeout` if a write may have been sent. Elections do not count, and the requests of a lock waiter keep waiting.

**Cost.** One timer for each request. Calls no longer wait out the loss of a majority. Native calls keep their deadline.

**Test.** `etcdapi.TestIsolatedNodeEndsCallsBeforeTheirDeadline`.
