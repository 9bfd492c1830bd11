# A revocation after a root recovery missed an open connection

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** A principal read and wrote through an open connection 10 s after a confirmed revocation.
- **Cause:** A connection keeps its rights while the version of the rules is equal, and a recovered root repeated those versions.
- **Fix:** The versions jump to the range of the epoch. A connection also compares the epoch, which covers clusters below the new feature level. No
  directory update crosses an epoch, since updates assume that nothing is removed.
- **Cost:** Each node fetches one whole directory after a recovery of the root.
- **Test:** `TestRightsOfEarlierRootEpochAreNotReused`, `TestRecoveredRootReusesNoPrincipalIDAndRegainsRevocations`.
