# An unavailable cell undid the avoidance of a paired node

**Found by** independent testing of routing at f0608d0.

**Symptom.** While clients read an unavailable cell, puts to healthy cells returned to a node without regional links, and took 1 to 6 s each.

**Cause.** Those reads marked every paired node as failed, and the choice among marked nodes is that among unmarked ones.

**Fix.** A success removes the mark of its node.

**Cost.** None. While the reads keep marking the healthy nodes, some puts still take the slow path: 3 of 11 took 1 s on real processes.

**Test.** `TestSuccessEndsAvoidanceOfPairedNode`.
