# `recover --root` through a node of an earlier release skipped the check of the upgrade

**Found by.** Independent testing of upgrades at b39ac9e.

**Symptom.** In a partly upgraded cluster, the command exited 4 through an upgraded node, but recovered the root through a node of 7bd288b. Such a root [can reuse IDs](root-recovery-reuses-node-ids.md).

**Cause.** Only the coordinating node checks the releases of the survivors, and earlier releases lack that check.

**Fix.** Before each attempt, the Go client reads the feature level of the node on the same channel, and refuses one below `FeatureLevelCheckedState`. That includes 7437957, which lacks
the check too, and does not tell a client the level of its cluster.

**Cost.** This client cannot recover the root of a cluster that runs only 7437957, until one survivor is upgraded. An earlier client or a direct gRPC call still reaches the earlier code.

**Test.** `TestRecoveryRefusesCoordinatorOfEarlierRelease`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), this case cannot occur, and its code and test are gone.
