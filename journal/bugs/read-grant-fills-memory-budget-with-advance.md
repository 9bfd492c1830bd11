# A read grant filled the memory budget with advances

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** 8 million advances of a reader took 387 MiB of a budget of 128 MiB, and all puts were refused.

**Cause.** Each advance stored a retry result, and was exempt from admission and from the checks of memory, disk and flush backlog. Deletes
of absent keys also stored results above the budget.

**Fix.** From `FeatureLevelStrictApply`, an advance stores no result. One with a principal is subject to the limits of a put. A cell without
space refuses deletes and revocations as `OVERLOADED` while its results exceed 16 MiB.

**Cost.** On a full node, a cell accepts about 250,000 deletes until the deadlines of the first have passed. `delete --prefix` needs one
result for each batch.

**Tests.** `cell.TestAdvanceStoresNoResult`, `replica.TestFullCellRefusesAdvancesOfPrincipals`,
`replica.TestFullCellBoundsResultsOfDeletes`.
