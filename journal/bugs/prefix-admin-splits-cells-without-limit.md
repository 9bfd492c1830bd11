# The administrator of a prefix could split cells without limit

**Found by.** Independent testing of access control and extreme input at 7bd288b.

**Symptom.** By setting and deleting mirror rules, a tenant raised the number of cells from 6 to 46.

**Cause.** A rule with another region or other mirrors needs cell boundaries, which outlast it.

**Fix.** The root denies the change of a prefix administrator that needs a new boundary, except at the bounds of a prefix on which an
administrator of all keys has granted `admin`. A tenant can thus still place its whole prefix.

Comparing the effective mirrors would have covered only clusters with one region.

**Cost.** To place a part of its prefix, a tenant needs an administrator of all keys. The check needs `FeatureLevelStrictApply`.

**Tests.** `state.TestPrefixAdministratorSplitsOnlyAtBoundsOfItsPrefix`, `tests.TestQuotasApplyToPrefixAdministrator`.
