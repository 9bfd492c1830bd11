# `recover` ignored the restored replicas of a region, and `--allow-empty` deleted them

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** A region started on outdated copies, and its nodes joined as new ones. The plan had no source. After `--allow-empty`, all three copies of the keys
were deleted.

**Cause.** The survey reported only running replicas. The removal of abandoned data took any membership without the former node for a replacement, also that of
an empty epoch.

**Fix.** If a cell has no source, the survey asks for the checkpoints of abandoned disk IDs and of `fenced/`. The directory names the selected one
(`Recovery.SourceCheckpoint`, at the new feature level), and its node derives a source from it and from its WAL, as from a donor. A damaged WAL counts up to the
damage. An abandoned checkpoint of an earlier epoch moves to `fenced/` instead of being deleted, also under disk pressure.

**Cost.** Those checkpoints and their WAL occupy the disk until the operator deletes them. A plan with such a cell takes one more survey.

**Test.** `TestRecoveryContinuesFromAbandonedReplicas`.
