# A change of the default region moved live leases away

**Found by.** Independent testing of leases at 7bd288b.

**Symptom.** After `rule set '' --region r01`, a partition ended a lease whose holder and key were in r00.

**Cause.** A region got no rule for its leases while they inherited the right region.

**Fix.** Before a change that would move them, the node adds that rule if the region has a live lease. A grant also checks the rule after each change
of the directory. Adding the rule at every first grant was rejected: it would keep a cell in a region that is being evacuated, even without leases.

**Cost.** To empty a region with live leases, the operator changes one more rule.

**Test.** `TestChangeOfDefaultRegionMovesNoLiveLease`.
