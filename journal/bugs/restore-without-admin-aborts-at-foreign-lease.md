# A lease of another principal aborted a restore without `admin`

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The restore exited 6 at a key that needed no write.

**Cause.** All hidden principals have the empty name, and were mapped to one ID. The put named that owner, which only an administrator may do.

**Fix.** Hidden names are not mapped, and only an administrator's puts name an owner.

**Cost.** None.

**Tests.** `tests.TestRestoreWithoutAdminKeepsKeyOfForeignLease`.
