# A tenant can take or detect the pin names of another

**Found by** a review of the [shared limits](one-principal-exhausts-shared-limits.md). Open for names without `~`.

**Symptom.** The first principal gets any name without `~`. The errors of a creation, a read and a deletion showed whether a name was in use.

**Cause.** All principals share one namespace, and a lookup ignored the grants of its caller.

**Fixed part.** A read, copy or deletion of a pin without a readable key gives the same `NOT_FOUND` as an absent one. It costs a principal without `read` on all
keys one more call of the root for each read by pin name.

**Failed attempt.** From `FeatureLevelCheckedState`, a tenant could create only names that start with `~NAME/`. That [broke released programs](upgrade-denies-pin-names-of-tenants.md)
and [the schedules of principals with `@`](principal-with-at-sign-cannot-create-schedule.md), so the rule was removed before its release.

**Why no other rule works.** The released manual gives a plain name to the first principal that asks, and lets every principal read that pin by that name. While
that holds, a second creation of the name must fail or have another meaning.

| Option | Result |
| --- | --- |
| Store the second pin as `~NAME/audit`, and resolve a tenant's own name first | Its creation succeeds, but the readers to which it passes the name get the first pin, which has another snapshot. A refusal becomes a wrong answer. |
| A setting that requires `~NAME/` | The default keeps the bug. |

A fix is possible only with a new meaning of names, such as one namespace for each principal. The failed attempt was one, and broke released programs.

**What remains.** A creation shows that a plain name is in use, and a tenant can take one first. Names that start with `~NAME/` have neither problem. A principal with `@` in its
name has such names only for pins, as in 7437957.

**Tests.** `state.TestKnownBugTenantTakesPinNameOfAnotherTenant`, `state.TestUpgradeKeepsPinNamesOfTenants`, `tests.TestTenantSharesPinsAndSchedulesByPlainName`,
`tests.TestPinWithoutReadableKeyAppearsAbsent`.

**Later.** [Bound identities](../bound-identities.md) replaced this design after 14cca3b, and its expected-failure tests became ordinary ones.
