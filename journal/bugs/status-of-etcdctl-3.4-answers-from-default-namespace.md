# etcdctl 3.4 got the status of the default namespace

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** `endpoint status` on `http://acme.cutline-ns.HOST` printed the revision of `default`.

**Cause.** For those calls clientv3 3.4 sends the scheme in the authority. See [the other form](host-of-clientv3-3.5.0-selects-default.md).

**Fix.** The node accepts a scheme before the host name.

**Cost.** None.

**Test.** `grpcapi.TestHostOrHeaderNamesNamespace`.
