# The administrator of a prefix split cells at grants that it had raised itself

**Found by.** Independent testing of the [limit on splits](prefix-admin-splits-cells-without-limit.md).

**Symptom.** A tenant raised five `read` grants to `admin`, set mirror rules on their prefixes, and got 10 more cells.

**Cause.** A replaced grant kept its author, so an administrator of all keys appeared to have chosen the level.

**Fix.** A grant of such an administrator that a tenant raises to `admin` gets the tenant as its author.

**Cost.** That grant counts against the tenant's quota.

**Test.** `state.TestGrantRaisedByPrefixAdministratorPermitsNoSplit`.

**What remains.** A backup does not record authors. After an administrator of all keys has restored it, each `admin` grant that a tenant had
set permits two splits (`tests.TestKnownBugRestoredGrantOfTenantPermitsSplit`). A fix needs authors in the API and in the backup format.
