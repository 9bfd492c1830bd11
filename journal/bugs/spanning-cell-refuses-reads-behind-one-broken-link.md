# One broken link between regions failed every read of a cell with voters across regions

Found by independent testing of consensus at a6f3282a. All gets and lists of the region without a link to the leader failed, while its writes worked.

**Cause.** Five of the first six attempts waited 1.5 s each at the regional voter, which had no leader.

**Fix.** That voter [refuses at once](relay-picks-voter-that-cannot-reach-leader.md), its own node skips it, and every third attempt starts in another region.

**Cost.** Such reads take the round trips through the third region.

**Test.** `TestRegionWithoutLinkToLeaderReadsThroughAnother`.
