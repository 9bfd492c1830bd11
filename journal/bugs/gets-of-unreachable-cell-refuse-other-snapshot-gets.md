# Snapshot gets for a lost region refused those for healthy regions

**Found by** independent testing at a6f3282a.

**Symptom.** With a region cut off and 4,000 gets a second at a cut for it, over 80% of the gets for a healthy region failed.

**Cause.** All waiting snapshot gets of a client loop shared one limit, and those of an unreachable cell wait until their deadline.

**Fix.** A local cell, or another region, may hold only as many gets as remain free. Further gets for an unreachable region wait 1 s in
their client.

**Cost.** One cell or region can have 2,048 waiting gets on a loop instead of 4,096.

**Test.** `TestSnapshotGetsOfLostRegionExcludeNoOthers`.
