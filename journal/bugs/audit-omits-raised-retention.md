# A raised retention had no audit record

**Found by.** Independent testing of access control at a6f3282a.

**Symptom.** A wider rule raised the retention of a tenant's rule from 2 h to 720 h. The last record of that rule said 2 h.

**Cause.** Only the rule of the request was compared.

**Fix.** From `FeatureLevelCorrectedApply` on, each change of the directory records every rule whose settings differ.

**Cost.** Each change of the directory compares all rules.

**Test.** `TestAuditLogHasRaisedRetentionAndAuthorOfGrant`.
