# A split stayed out of all cuts behind a root replica without links to other regions

**Found by** independent testing at a6f3282a.

**Symptom.** If the node with a region's root replica lost its links to other regions, a split of a cell that it led was never recorded.
Both halves lagged.

**Cause.** Only the leader reported splits and memberships, and it calls only root replicas that it reaches itself.

**Fix.** A follower also reports a split, a merge or a membership that its directory has lacked for 1 s. All three are applied state, and
the root ignores duplicates.

**Cost.** A node whose directory is over 1 s late sends redundant changes to the root.

**Test.** `TestFollowerReportsSplitOfLeaderWithoutRoot`, `TestFollowerReportsMembershipOfLeaderWithoutRoot`.
