# Restoring one prefix changed the rules of other keys

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** The restore of one tenant shortened the retention of all keys, which deleted their history, and moved another tenant.

**Cause.** Enclosing rules were set with their own prefixes.

**Fix.** The restore merges them into one rule of the backup's prefix, so existing backups are covered. For a range that is no prefix it omits them
and fails. Rate limits had the same mistake: a principal with grants outside the backup now keeps its limit.

**Cost.** One rule for each restored prefix.

**Tests.** `bulk.TestRestoredRulesApplyExactlyToTheKeysOfTheBackup`, `bulk.TestRateLimitOfPrincipalWithOtherKeysIsNotRestored`,
`tests.TestRestoreSetsRulesOnlyForItsKeys`.
