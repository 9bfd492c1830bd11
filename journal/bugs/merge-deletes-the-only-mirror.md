# A merge deleted the only mirror of its right cell

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** A merge right after `rule set --mirror` for the enclosing prefix left the keys without a mirror. After the loss of their region, `recover` found no
source.

**Cause.** `PlanMerge` compared only the regions of the voters. A left cell that had not yet begun to add its mirror was no obstacle.

**Fix.** The coordinator compares the memberships of both leaders before step 1 and before the commit: the left cell needs a replica in each region of the right
one. It also checks again that no rule needs the boundary. `PlanMerge` is unchanged, because the root applies it.

**Cost.** A merge waits for the mirrors of the left cell.

**Test.** `TestMergeKeepsMirrorOfRightCell`, `TestMergeKeepsBoundaryOfRuleThatIsSetMeanwhile`.
