# `--resume` corrupted a namespace that a lack of memory had opened

**Found by.** Independent testing of restores at a6f3282a.

**Symptom.** A node above 80% of its memory budget purged a restored namespace while the cluster was closed. A further attempt stored the deleted rows again, so a count no longer matched the keys.

**Cause.** The trim of histories reopens a discontinued namespace, and did not check for a restore.

**Fix.** No node trims while the cluster is being restored.

**Cost.** The budget of a node must hold the whole history of a backup until the cluster opens.

**Tests.** `TestRestoringClusterTrimsNoNamespace`.
