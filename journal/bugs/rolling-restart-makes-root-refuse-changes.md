# While a region was down, a rolling restart made the root refuse changes of settings

**Found by.** Independent testing of the [gate for a superseded root](restarted-root-majority-acknowledges-dropped-changes.md), which caused it.

**Symptom.** With one of two regions down, `rule set` exited 5 after each node of the other had restarted in turn.

**Cause.** A replica asked its peers for their knowledge of recoveries only when it refused a change, so the last restart removed that knowledge.

**Fix.** Each root replica asks twice a second after its start, until it has the knowledge.

**Cost.** Those calls, while the root refuses changes.

**Test.** `TestRootAcceptsChangesAfterRollingRestartWithoutOtherRegion`.
