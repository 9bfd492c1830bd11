# The host names of clientv3 3.5.0 selected the default namespace

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** Puts through `acme.cutline-ns.HOST` went to `default`.

**Cause.** That client sends the authority `#initially=[http://...]`, and the parser stopped at the first colon.

**Fix.** An authority that has the label anywhere must match the whole form, or the call is `INVALID_ARGUMENT`.

**Cost.** That client must be upgraded, or use the default of its principal.

**Test.** `grpcapi.TestHostOrHeaderNamesNamespace`.
