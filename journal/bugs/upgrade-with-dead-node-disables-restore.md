# An upgrade from 33a7810 with a dead node disables restores (open)

**Found by** independent testing of upgrades at 7bd288b.

**Symptom.** `restore` and `ignore_lease` fail until the node returns or is decommissioned. An upgrade from 7bd288b is not affected.

**Cause.** Both use commands of a feature level that the dead node delays.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/upgrade-with-dead-node-disables-restore`.
