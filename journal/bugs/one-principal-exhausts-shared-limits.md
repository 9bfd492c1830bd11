# One principal could exhaust limits that all share

**Found by.** A review of the documented limits and of the code at 7bd288b.

**Symptom.** One certificate could take all connections of a client port. The administrator of one prefix could use all rules, pins,
schedules, the 16 MiB of principals, or the 1,024 grants of another principal. A reader could take any pin name.

**Cause.** Nothing recorded who had used them.

**Fix.** A principal gets seven eighths of the connections that the others leave. The root records the author of each item, and gives a
prefix administrator half of what the others leave. Only the principal `NAME` and administrators of all keys can create pins and schedules
whose names start with `~NAME/`.

Counting the items within an author's prefixes needs no state, but an author can narrow its own grant to reset that count. Pin names without
`~` remain one namespace, because one pin serves all principals under its name.

**Cost.** A single principal gets fewer connections. Rules, grants, principals, pins and schedules have an author, from
`FeatureLevelStrictApply` on. Older ones count against no quota.

**Tests.** `grpcapi.TestOnePrincipalCannotTakeAllConnections`, `state.TestPrefixAdministratorCannotExhaustSharedLimits`,
`state.TestPrincipalsWithoutGrantsCountAgainstQuota`, `state.TestReservedPinNamesBelongToTheirPrincipal`,
`tests.TestQuotasApplyToPrefixAdministrator`.
