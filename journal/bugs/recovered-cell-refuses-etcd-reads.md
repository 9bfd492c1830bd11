# A recovered cell with one voter refused all etcd reads

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** Each read failed with `no leader` until a second zone had a copy.

**Cause.** The first read after a recovery reopens its namespace by a write, which a sole voter refuses.

**Fix.** The entries that start the epoch include that `KindPurge` for each open namespace of the cell. It is an existing command, so it needs no feature level.

**Cost.** One entry for each namespace in a recovery.

**Test.** `TestSoleVoterServesNamespace`.
