# A repeated restore did not wait for a pending declaration of key groups

**Found by.** A lead of independent testing of restores, confirmed against a fake node.

**Symptom.** After a restore had failed while cells had not adopted a declaration, its repetition wrote the rows at once. A split inside a group could then withdraw the declaration unreported.

**Cause.** The root lists a rule before the cells adopt it, and the restore sets only the missing rules.

**Fix.** The restore declares the key groups that it finds again, which waits for all their cells.

**Test.** `bulk.TestRepeatedRestoreConfirmsDeclaredKeyGroups`.
