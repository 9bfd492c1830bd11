# Declaring key groups made valid transactions of a cross-cell prefix fail as invalid

**Found by** independent testing of transactions at a6f3282a.

**Symptom.** Up to 92 transactions failed with "spans key groups" in one `rule set --group-depth`.

**Cause.** The node sent what it took for one group to the cell, which had other groups and stored its refusal. A Decide of that request got the same refusal.

**Fix.** After such a refusal the node coordinates the transaction if all its keys are declared, with one part for each key, or else as a single part. The refusal stays stored for delayed copies of the command, but a Decide stores its result beside it, and that answers all retries. It needs `FeatureLevelCorrectedApply`.

**Cost.** Those transactions take up to three commits. A refusal for an undeclared key first refreshes the directory of the node.

**Test.** `TestTwoPhaseCommitsWhileKeyGroupsChange`, and `TestDecideReplacesRefusalOfKeyGroups`, which also applies commands without the flag.
