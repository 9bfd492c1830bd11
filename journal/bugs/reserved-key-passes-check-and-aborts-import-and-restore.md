# A reserved key aborted an import or a restore midway

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** `--check` accepted a key under `~cutline/leases/`. The load then failed after some rows, and so did each repetition.

**Cause.** Only the node checked for reserved keys, for a whole batch.

**Fix.** The check of an import rejects the key. A restore [writes such a row alone](list-omits-reserved-keys-of-earlier-release.md). If the cluster refuses it, the restore stores all other rows,
counts it in `omitted_count` and exits 1.

**Cost.** None.

**Tests.** `bulk.TestAmbiguousRowIsRejected`, `bulk.TestRowThatTheClusterRefusesMakesTheRestoreInexact`.
