# A tenant with `@` in its name could create no pin schedule

**Found by** independent testing of access at cc53fd0.

**Symptom.** For `alice@example.com`, the schedule `nightly` was refused for lacking `~alice@example.com/`, and the name with that prefix for containing `@`. 7437957 accepts the first.

**Cause.** c22d28e [required the prefix](upgrade-denies-pin-names-of-tenants.md). A schedule's name cannot contain `@`, which ends it in the names of its pins.

**Fix.** 6639a7b removed the requirement, so plain names work again.

**Cost.** As in 7437957, such a principal has names with `~NAME/` only for pins. Its schedules use the [shared names](tenant-takes-or-detects-pin-names.md).

**Test.** `tests.TestTenantSharesPinsAndSchedulesByPlainName`, whose tenant has that name.
