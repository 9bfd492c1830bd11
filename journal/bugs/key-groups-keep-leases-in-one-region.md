# Key groups kept the leases of all regions in one

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** With `--group-depth 2` on the empty prefix, a cut-off region could neither grant nor renew.

**Cause.** The records of leases formed one key group, so the root refused the rule of each region.

**Fix.** No group that could hold a lease counts. Splits and rule changes depend on groups, so that is a flag of the rule, which any rule change sets
once all nodes are upgraded.

**Cost.** The group `~cutline/` no longer exists for users' keys either.

**Test.** `TestKeyGroupsLetRegionsKeepTheirLeases`.
