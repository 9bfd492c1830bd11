# The lost majority of the root restarted in isolation, and acknowledged changes

**Found by.** Independent testing of recovery at a6f3282a. Seed 242 of `TestRandomDisasters` had shown it too.

**Symptom.** `pin create` and `rule set` succeeded through the returned region, and were gone after the partition had healed.

**Cause.** A restarted root never asked whether it had been recovered.

**Fix.** The gate for a root with one voter also refuses changes until the node knows all recoveries of the root (`node/root_knowledge.go`). It needs a reply
from each region, and not only from each root replica, because a superseded root replaces its silent replicas. The knowledge passes between root replicas, and a
`recover` command confirms it.

**Failed attempts.** The first gate refused all rules. A lost region could then never be decommissioned, because that needs a rule which moves
its keys; such a rule now passes. It also tolerated [one silent zone](root-without-only-surviving-zone-acknowledges-changes.md).

**Cost.** After a restart of all nodes while a region is down, settings cannot be changed until that region answers, or is recovered or decommissioned.

**Test.** `TestRootThatReturnsInIsolationAcknowledgesNoChange`, `TestRestartedRootAcceptsChangesOnceLostRegionIsDecommissioned`,
`TestRootAcceptsChangesAfterRestartsWithoutOneNode`.
