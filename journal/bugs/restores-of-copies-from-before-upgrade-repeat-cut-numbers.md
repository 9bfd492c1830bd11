# Two restores of copies from before the upgrade gave a cut number two meanings

**Found by.** Independent testing of upgrades at ae64f4ee. Cut 1,000,000,000,011 read two values, although every node ran this release in both restores.

**Cause.** The [cut offset](second-restore-of-copy-reuses-cut-numbers.md) needs `FeatureLevelCorrectedApply`, which the root of the copies cannot enable before its recovery.

**Fix.** A recovery of the root enables that level if every node supports it, by its answer to the survey or else by its last advertisement. The automatic recovery of copies waits until that holds.

**Cost.** There is no way back to 0.4 after such a recovery. Copies of a cluster with a dead node of 0.4 need a manual `recover --root`.

**Test.** `TestLaterRestoreOfCopiesFromBeforeUpgradeStartsAtHigherCut`.

## A manual recovery while a node has an earlier release

In 0.5, `recover --root` had no offset while any node, even a lost one, was last seen with 0.3 or 0.4. With [0.5 as the oldest peer](../minimum-release.md), the handshake refuses those nodes,
so every recovery has an offset, and none waits. The test is `TestRootRecoveryWithSilentNodesOfEarlierReleaseRepeatsNoCutNumber`. A lost node must be upgraded before it returns. These were the options in 0.5:

| Option, on paper | Why not |
| --- | --- |
| The offset without the level | Both releases stop at the entry if they get a root replica. 0.4 computes the first cut of an epoch from the epoch alone, and the cut log of 0.3 expects a round number. |
| Enable the level despite silent nodes | The handshake admits them when they return. They stop at a directory of that level without saving it, so each restart could serve their superseded groups again. |
| Refuse the command | A lost node can be neither upgraded nor decommissioned without a root. |

## IDs

Both restores have the same epoch, so the nodes and principals that they add get the same IDs. An ID has 12 bits for the epoch and 20 for a position in the directory, and so none for a time.
The second restore has no state of the first, and the nodes of the first [join again](recoveries-of-root-that-miss-each-other-share-epoch.md) if the two meet.
