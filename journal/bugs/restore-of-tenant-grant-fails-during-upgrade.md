# During an upgrade, a cluster could not restore a grant that a tenant had set

**Found by** independent testing of access at cc53fd0.

**Symptom.** With one node of 7437957 left, `restore` of a new backup retried for 28 s, and exited 5 without a row.

**Cause.** An upgraded node listed [`from_prefix_admin`](prefix-admin-splits-at-its-own-grants.md) for the backup, but refused it below `FeatureLevelCheckedState`.

**Fix.** Below that level a node clears the field before it proposes the change, which is what a node of 7437957 does. The restore compares the resulting grants with the
backup, and names each `admin` grant that has lost the field, through a node of either release.

**Cost.** Such a grant permits two splits, as in 7437957, until its tenant deletes it and sets it again. A restore of all keys into another cluster now
[needs a finished upgrade](restore-succeeds-without-expiring-times.md) or a flag, so by default this concerns the backups of a prefix, of the cluster itself, and of a30d092 or earlier.

**Later.** With [14cca3b as the oldest peer](../minimum-release.md), every root stores the field, and both mechanisms are gone. A backup without authors now marks every `admin` grant of a
prefix, and not only the nested ones, because the author may have lost its own grant.

**Tests.** `simulation.TestRestoredGrantOfTenantKeepsAnAuthor`, `bulk.TestAdminGrantOfEarlierBackupIsMarked`.
