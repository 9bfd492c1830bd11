# The rule changes of one tenant stalled all writes

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** While a tenant created 450 rules with prefixes of 4 KB, no put succeeded for up to 26 s.

**Cause.** Applying a change scanned all rules ten times for each rule, on a consensus loop. Every node also decoded and saved megabytes of
rules after each change.

**Fix.** `RuleIndex` resolves a key by binary search. The prefixes of the rules of one prefix administrator may have 64 KiB in total.

**Cost.** That quota. Administrators of all keys have none.

**Tests.** `policy.TestRuleChangeDoesNotScanAllRulesForEachRule`, `directory.TestRuleIndexMatchesResolveRule`,
`state.TestPrefixAdministratorCannotExhaustSharedLimits`.
