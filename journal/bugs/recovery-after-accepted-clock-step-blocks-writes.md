# A recovery after a correct clock step blocked writes

**Found by** independent testing of the fixes of recovery and clocks at 12cc1c2.

**Symptom.** After all regions had stepped forward by an hour, a recovery put the revisions of a cell an hour ahead, and every put failed.

**Cause.** The root recorded a lead between the step of a region and its own. That lead decayed by only a tenth of the elapsed time.

**Fix.** The first report after a time gap may lower the lead by that gap. A silent range keeps its lead, because the gap may be a downtime.

**Cost.** None.

**Tests.** `TestLeadEndsWhenRootFollowsStep`.
