# The restore of a tenant wrote no row if a rule needed a split

**Found by.** Independent testing of the [limit on splits](prefix-admin-splits-cells-without-limit.md), which introduced it. No release had it.

**Symptom.** With the documented grants, `restore` failed with `PERMISSION_DENIED` before its first row.

**Cause.** Rules are restored first, and the root denies a tenant's rule that needs a new boundary within its prefix.

**Fix.** If the caller administers the prefix, the restore sets that rule without its region and mirrors, writes all rows, names the
difference and exits 1. The root cannot exempt a restore, because a tenant can write any backup.

**Cost.** An administrator of all keys must set the omitted placement.

**Test.** `tests.TestTenantRestoresRowsOfRuleThatNeedsSplit`.
