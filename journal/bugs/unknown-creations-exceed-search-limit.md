# Creations with unknown outcomes exceed the search limit of the checker

**Found by** seeds 2014 and 2251 of `TestRandomDisasters`, on commit 127e60a0. Later commits change their schedules.

**Symptom.** The search for an order of a contended lock exceeded 20M steps, so the result was inconclusive.

**Cause.** It is in the checker. In both histories, the lock is in no lost interval, and gets over 20 puts with `if_revision` 0 and an unknown outcome.
The cell of their leases had no majority for about 50 s, until the second recovery. The end of recovered leases is thus not the cause.
Each put has an optional expiry. A put and its expiry leave the key absent again, so the search visited each subset of these pairs.

**Fix.** The search omits the expiry of such a put if no read returns its value, and no failed condition or increment of the key could show it. An order with the pair stays valid without it.
The remaining puts are interchangeable, which the search already uses. The change only removes candidate orders, so it cannot accept a history that has no valid order.

**Result.** Both recorded histories pass without a violation, in 0.9 s and 1.3 s.

**Tests.** `checker.TestSearchWithManyUnknownCreationsFindsViolation`, which was inconclusive, and `checker.TestExpiryOfUnknownCreationFollowsItsObservation`.
