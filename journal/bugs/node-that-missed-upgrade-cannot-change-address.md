# A node that missed the end of an upgrade could not change its addresses

**Found by.** Independent testing of upgrades at a6f3282a.

**Symptom.** It exited at each start, saying that not all nodes were upgraded.

**Cause.** The check took the feature level from the saved directory of that node.

**Fix.** Such a node asks its saved peers and its `--join` endpoints. It starts if a member answers, and none that answers runs an earlier release. An address
is only a hint, so a node of 0.3 that returns later merely does not find it until it is upgraded. The handshake still trusts the saved level: a node that missed
the end of the upgrade to 0.3 must first start on 0.3, as its error says.

**Cost.** That start takes up to 2 s longer.

**Test.** `TestRunningFeatureLevelIsLowestOfOtherMembers`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), this case cannot occur, and its code and test are gone.
