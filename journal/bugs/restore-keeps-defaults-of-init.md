# A restore kept two defaults of `init`

**Found by** independent testing of backups at a30d092.

**Symptom.** After a restore into a new cluster, a prefix `REGION/` that the source had moved was back in that region without a mirror, and the window of `init --retention 720h` was 1 hour.

**Cause.** Only the region of the empty prefix counted as a default of `init`, and a backup lacked the default window.

**Fix.** The rules of `init` for the regions count as not set too. The manifest has the default window, and a restore sets it as a rule if it is longer than that of the target.
A caller who may set no rule gets a message instead; the first version failed its restore.

**Cost.** One more field in the manifest. Like any window of a rule, the restored one does not shrink under disk pressure. Backups of earlier releases lack the field.

**Test.** `TestBackupReplacesDefaultsOfInit`.
