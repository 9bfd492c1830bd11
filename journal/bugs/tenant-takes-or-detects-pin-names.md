# A tenant could take or detect the pin names of another

**Found by** a review of the [shared limits](one-principal-exhausts-shared-limits.md).

**Symptom.** The first principal got any name without `~`. The errors of a creation, a read and a deletion showed whether a name was in use.

**Cause.** All principals shared one namespace, and a lookup ignored the grants of its caller.

**Fix.** From `FeatureLevelCheckedState`, a principal without `admin` on all keys creates only names that start with `~NAME/`, and the random names of temporary
pins. The root checks that before it looks the name up. A pin without a readable key gives the same `NOT_FOUND` as an absent one.

Adding the prefix silently was rejected. Another principal that reads the short name could then get an administrator's pin of another snapshot.

**Cost.** Tenants must rename the pins and schedules that they create, and their restores omit schedules with other names. Existing ones keep working. A read by pin name
costs a principal without `read` on all keys one more call of the root.

**Tests.** `state.TestTenantCreatesOnlyItsOwnPinNames`, `tests.TestPinWithoutReadableKeyAppearsAbsent`.
