# A grant that gained the right to split cells had no audit record

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** `admin` repeated the `admin` grant that a tenant had set, which lets its holder split cells. The log showed nothing.

**Cause.** `compareGrants` compared only the levels.

**Fix.** From `FeatureLevelCorrectedApply` on it also compares the author, and shows `from_prefix_admin=true`. A change between two tenants adds `quota_of`.

**Cost.** The record of a tenant's grant is 23 bytes longer.

**Test.** `TestAuditLogHasRaisedRetentionAndAuthorOfGrant`, which also replays the earlier level.
