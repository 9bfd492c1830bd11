# The leases of a mirror region never got their mirror

**Found by.** Independent testing of placement at a6f3282a.

**Symptom.** If the rule followed the first grant, the cell of those leases stayed `moving` without a mirror, and was lost with its region.

**Cause.** `ListTargetRegions` took the mirrors of the rule instead of `ResolveMirrors`, so the balancer asked no node of the inherited region.

**Fix.** It uses `policy.ListRuleRegions`, like the planning of moves.

**Cost.** None.

**Test.** `TestLeasesOfMirrorRegionGetMirrorFromLaterRule`.
