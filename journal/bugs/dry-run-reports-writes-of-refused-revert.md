# A dry run printed `reverted` lines for a revert that is refused as a whole

**Found by.** Independent testing of backups and reverts at a6f3282a.

**Symptom.** If the snapshot had expired for a later cell, the dry run printed the lines of the earlier cells before it exited 7.

**Cause.** A dry run skipped the check of the history.

**Fix.** Both make the check. A dry run also fails at the first write that would grow a prefix whose quota is reached. It sends no write, so it cannot show a refusal that arises only during the revert.

**Cost.** `ResolveRevert` and a dry run read one row of each cell first.

**Tests.** `tests.TestRevertChecksOnlyHistoryOfNativeKeys`, `TestDryRunFailsAtGrowthOfFullPrefix`.
