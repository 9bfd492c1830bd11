# Confirmed copies of a cluster with two releases served nothing, and named a wrong reason

**Found by.** Independent testing of upgrades at ae64f4ee, with two of three nodes upgraded.

**Symptom.** The root was recovered, and no cell. `status` asked for nodes and confirmations that were already there.

**Cause.** Each attempt tells the copies which entries are committed, which restarts their inspections. A node of 0.4 ignores that call, so each attempt repeated it, and then found the inspections unfinished.
The root had also been recovered without a [cut offset](restores-of-copies-from-before-upgrade-repeat-cut-numbers.md).

**Fix.** A replica of an earlier release no longer causes that call. The automatic recovery of the root waits for the upgrade of every node. The log and `status` show the error of the last attempt, which names those nodes.

**Cost.** Copies of the root serve only after that upgrade, or after a manual `recover`.

**Test.** `TestConfirmedCopiesWaitForUpgradeOfLastNode`. A simulated node of 0.4 only has its feature level, so no test has the ignored call.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), this case cannot occur, and its code and test are gone.
