# The leases of a mirror region had no mirror

**Found by.** Independent testing of the lease fixes at 6ef1ecb.

**Symptom.** After a swap of the default region and its mirror region, the loss of the former lost all its leases, and so their keys in other regions.

**Cause.** The rule that keeps leases in their region inherited that same region as its only mirror. The rule of a first grant in a mirror region did too.

**Fix.** Such leases are mirrored in the region that they would have inherited. That is derived from the rules at each use: a stored list would not
follow later changes of the mirrors. `ResolveRule` is unchanged, because entries of the root depend on it.

**Cost.** One more mirror of each such cell. A leader with an earlier version does not keep it.

**Test.** `TestLeasesOfMirrorRegionSurviveItsLoss`.
