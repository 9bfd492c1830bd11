# The upgrade of the last node stopped the pins and restores of tenants

**Found by** independent testing of access at cc53fd0.

**Symptom.** After a rolling upgrade from 7437957, a tenant's `pin create audit-2` exited 1, so the snapshot that it was to keep would be collected. The restore of the tenant's own backup exited 1 and
omitted its schedule. That upgrade has no rollback.

**Cause.** To [separate the pin names of tenants](tenant-takes-or-detects-pin-names.md), c22d28e let a tenant create only names that start with `~NAME/`, from `FeatureLevelCheckedState`.

**Fix.** 6639a7b removed that rule before its release. A setting and a lookup of the tenant's own name first were rejected, for the reasons in the linked entry.

**Cost.** A tenant can again take a plain name first, or detect that it is in use.

**Tests.** `state.TestUpgradeKeepsPinNamesOfTenants`, `tests.TestTenantSharesPinsAndSchedulesByPlainName`.
