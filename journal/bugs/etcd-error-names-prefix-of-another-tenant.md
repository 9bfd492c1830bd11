# An etcd error showed the source prefix of a conversion to another tenant

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A principal without a grant on a loading namespace got its `--from-prefix`. `NOT_FOUND` also showed which names exist.

**Cause.** The selection described the state of a name before any check of the grant.

**Fix.** It checks the grant first. An absent name is denied as a hidden one is, and the prefix is named only to its readers. `revert --principal` likewise treats an absent principal as one without writes.

**Cost.** A tenant that mistypes a name gets `ErrPermissionDenied`.

**Test.** `TestEtcdErrorsRevealNoHiddenNamespace`.
