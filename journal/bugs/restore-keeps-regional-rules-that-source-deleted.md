# A restore kept the rules of `init` that the source had deleted

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** Keys under `r01/` had voters in three regions in the source, and in one after the restore, which exited 0.

**Cause.** A rule of `init` was replaced only by a rule of the backup with a region.

**Fix.** A new cluster clears the region and the replica count of such a rule if the backup sets no region for its prefix. It keeps the rule, with a message, if the backup has no key there and does not name the region, as when the new cluster has more regions. The first fix missed the backup of a prefix within `REGION/`, which now gets the inherited voters as its own; a live cluster keeps its rule, and names the difference.

**Cost.** The prefix remains in `rule list`, with inherited settings.

**Tests.** `tests.TestRestoredClusterHasVotersOfSource`, `TestPrefixBelowDeletedRegionalRuleKeepsItsRegion`.
