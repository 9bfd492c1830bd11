# `CONFIRM_COPY` in one region blocked the restarts of all others

**Found by.** Independent testing of upgrades and copies, after the fixes that caused it.

**Symptom.** While the root had no leader, an intact region served nothing after its restart.

**Cause.** Each automatic attempt stored a pending recovery on all nodes, which only a leader of the root can resolve.

**Fix.** An attempt first commits an entry in the root.

**Cost.** The cells on the copies still wait for a leader of the root.

**Test.** `TestConfirmedCopiesWithoutRootLeaderBlockNoOtherRegion`.
