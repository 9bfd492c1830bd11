# A reused node name put two voters in one zone

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** A new node took the name of a decommissioned one in another zone, and got its unrepaired replicas. `status` called those cells healthy, and the
loss of that zone took their majority.

**Cause.** `PlanReplacement` took any active node of the same name as the successor. Nothing checked the zones of existing voters.

**Fix.** `policy.FindSuccessor` requires the same region and zone, for cells, mirrors, the root and readiness. The balancer separates voters that share a zone,
and `status` shows such a cell as `moving` with a warning.

**Cost.** Cells that an earlier release has misplaced move once.

**Test.** `TestReplacementNeedsSameRegionAndZone`, `TestRetiredVoterIsRepairedIfItsNameIsInAnotherZone`, `TestVotersThatShareZoneAreSeparated`.
