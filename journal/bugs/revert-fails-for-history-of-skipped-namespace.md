# A revert failed as expired because of a namespace that it skips

**Found by.** Independent testing of reverts at a6f3282a.

**Symptom.** With a short retention for a namespace, `revert ''` exited 7.

**Cause.** The diff and its check covered the rows of namespaces, which were dropped only afterwards.

**Fix.** The diff of a revert has no segment within `~cutline/etcd/`.

**Cost.** None.

**Tests.** `tests.TestRevertChecksOnlyHistoryOfNativeKeys`.
