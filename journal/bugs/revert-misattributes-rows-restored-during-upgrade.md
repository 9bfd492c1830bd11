# `revert --principal` deleted rows that another principal had restored

**Found by.** Independent testing of reverts after an upgrade at a6f3282a.

**Symptom.** An administrator restored the rows of alice before all nodes had release 0.4. `revert --principal alice` deleted them.

**Cause.** Such a version names only its original writer.

**Fix.** A restored version without the restoring principal also counts as the write of another principal, so its key is a conflict.

**Cost.** Such keys need a revert without `--principal`.

**Tests.** `TestRestoredVersionWithoutAuthorHasOtherWriter`.
