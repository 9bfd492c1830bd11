# A node without links to other regions relayed no write through the voter of its region

Found by independent testing of consensus at a6f3282a. Its puts to a cell with voters across regions failed, while its gets worked.

**Cause.** The write reached the regional voter as an attempt for that replica alone, which a follower refuses.

**Fix.** The voter may route it.

**Cost.** None.

**Test.** `TestNodeWithoutRemoteLinksWritesThroughRegionalVoter`.
