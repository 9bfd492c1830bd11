# The administrator of a prefix split cells at grants that it had raised itself

**Found by.** Independent testing of the [limit on splits](prefix-admin-splits-cells-without-limit.md).

**Symptom.** A tenant raised five `read` grants to `admin`, set mirror rules on their prefixes, and got 10 more cells.

**Cause.** A replaced grant kept its author, so an administrator of all keys appeared to have chosen the level.

**Fix.** A grant of such an administrator that a tenant raises to `admin` gets the tenant as its author.

**Cost.** That grant counts against the tenant's quota.

**Test.** `state.TestGrantRaisedByPrefixAdministratorPermitsNoSplit`.

**After a restore.** A backup did not record authors, so each restored `admin` grant of a tenant permitted two splits. A listed grant now has
`from_prefix_admin`, which a backup keeps and a restore passes on, from `FeatureLevelCheckedState`; below that level it is [dropped](restore-of-tenant-grant-fails-during-upgrade.md). The name of the author was rejected,
because a tenant may not see every name, and its backup would lack it. The holder of a restored grant therefore counts as its author. Earlier
backups lack the field. If a backup names no cluster and has no marked grant, a restore marks each `admin` grant inside the prefix of another, and says so (`bulk.TestNestedAdminGrantOfEarlierBackupIsMarked`).
Marking all would keep every tenant from placing its own prefix, so a grant whose author had lost its own stays unmarked. Test: `tests.TestRestoredGrantOfTenantPermitsNoSplit`.
