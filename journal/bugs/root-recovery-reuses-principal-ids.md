# A recovered root reused principal IDs

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** After a recovery that lost two first grants, `history` named the wrong writer, one principal renewed the lease of the other, and one
  read and overwrote the other's keys.
- **Cause:** An ID was an index into a list that the recovery shortened. The guard also cached IDs by name until its process ended.
- **Fix:** The epoch of the root is the high part of each new ID. The guard drops its cache when the epoch changes. Uncommitted entries of the source
  allocate no ID, since another leader may have replaced them. Skipping a fixed number of IDs was rejected, because no survivor knows how many were
  used. IDs from a hash of the name were rejected, because they can collide.
- **First attempt:** With only that, a principal could not renew its own lease under its new ID. Once a returning node has reported the name of a lost ID,
  an operation that a cell refuses as foreign is repeated with that ID (`TestOnlyPrincipalWithNameOfLostOwnerRenewsItsLease`).
- **Cost:** The directory has new fields at the new feature level. `ListAccess` and the settings of a backup list the IDs of a recovered cluster. Such
  an ID takes up to 4 more bytes in each version.
- **Test:** `TestRecoveredRootReusesNoPrincipalIDAndRegainsRevocations`, `TestUncommittedEntriesAllocateNoID`,
  `TestRightsOfEarlierRootEpochAreNotReused`, `TestPrincipalIDsOfRecoveredClustersAreMappedByName`.
- **During an upgrade:** The recovery enables the feature level, as for [node IDs](root-recovery-reuses-node-ids.md).
