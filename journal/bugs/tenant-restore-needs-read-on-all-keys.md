# A tenant's restore needed the read grant for all keys

**Found by.** Independent testing of the fixes for tenants. 7bd288b has the bug too.

**Symptom.** The administrator of one prefix restored a backup whose rule had a mirror. The restore failed with a denial, and wrote no row.

**Cause.** It looked for missing regions in the cluster's status, which needs `read` on all keys.

**Fix.** After that denial, the cluster judges the rule. If it rejects the placement, the restore sets the other settings, writes the rows, and reports the deviation.

**Cost.** For such a caller, one missing region omits the region and all mirrors of that rule.

**Test.** `TestTenantRestoresRulesWithoutGrantForAllKeys`.
