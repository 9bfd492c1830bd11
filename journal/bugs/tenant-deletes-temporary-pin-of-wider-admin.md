# A tenant could delete the pin of the scan of a wider administrator

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** The tenant listed and deleted the temporary pin, and the scan failed as expired.

**Cause.** `checkScope` skipped `checkDeleter` for every temporary pin.

**Fix.** From `FeatureLevelCorrectedApply` on, it skips that check only for a renewal and for the creator, who needs only `read`.

**Cost.** The temporary pin of a principal without `admin` can be deleted only by itself and by an administrator of all keys. It expires without renewals.

**Test.** `TestOnlyCreatorOrWideAdministratorDeletesTemporaryPin`, which also replays the earlier level.
