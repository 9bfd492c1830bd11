# A root replica with a slow link kept new cuts from its region

**Found by** independent testing at a6f3282a.

**Symptom.** With a delay of 5 s towards the node with a region's root replica, the healthy nodes of that region got each cut 5 s late.

**Cause.** The replica applied entries steadily and answered promptly, so neither it nor its callers took it for slow.

**Fix.** A replica whose round trip to the leader exceeds 1 s flags its answers, and its callers then prefer other replicas for 10 s. It
does not refuse, because the whole region may be as slow. The flag needs `FeatureLevelCorrectedApply`.

**Cost.** Every 10 s, one call waits up to about 250 ms on the delayed replica.

**Test.** `TestRegionAvoidsDelayedRootReplica`.
