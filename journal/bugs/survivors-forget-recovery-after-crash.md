# Survivors forgot a recovery in a crash

**Found by** independent testing of recoveries at 7437957.

**Symptom.** The survivors were killed just after a mirror had started a new epoch. After a restart of all nodes, the lost voters acknowledged puts in the earlier epoch,
which were lost outside the reported interval.

**Cause.** A restarted node names the recoveries in its saved directory, which is written every 500 ms. The source started the epoch without waiting for that.

**Fix.** The source of a cell waits until it and the nodes of a root majority have saved the recovery, since returning nodes rely on the replies of either. The directory of
a recovered root exists only after the start of its epoch, so a root replica also names the newest epoch among the memberships in its log. Its term would not do: a
command that fails leaves a reserved term, and returning nodes would wait for a directory that never comes.

**Cost.** A recovery of cells waits for the next sync of the root's nodes, up to 1 s, and for a root majority that fails in that time. Root nodes of earlier releases
count as having saved it.

**What remains.** Lost voters that restart after the decision of the root, but before any node that they ask has it, serve until it arrives. The command has not ended then.
That is the case of a majority that still runs: to exclude it, every restart of a cell would need the root, which I8 forbids.

**Tests.** `TestSurvivorsRememberStartedEpochOfCell` and `TestSurvivorRemembersStartedEpochOfRoot`.
