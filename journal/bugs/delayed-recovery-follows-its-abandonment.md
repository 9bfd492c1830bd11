# A delayed recovery took effect after the nodes had abandoned it

**Found by** a review of [pending recoveries](survivors-forget-recovery-after-crash.md), and reproduced in the simulation at c5dc526. It was not run on real processes.

**Symptom.** The messages of the node that called the root were delayed by 12 s. After 8 s, the empty change of another node showed no recovery, which lets that node admit the lost majority. The root then
recorded the recovery, which would lose the later writes of that majority.

**Cause.** Only a timeout ordered the recovery before the empty change.

**Fix.** The replica that prepares a recovery of cells puts its applied index into the ID of the change. The leader proposes none that was prepared before the last empty change in its log. It first applies the
entries of earlier terms, and counts a checkpoint that it has loaded as such a change. A check during apply was rejected, because it needs a new field and a feature level.

**Cost.** Two more quorum rounds of the root for each recovery of cells. A command that coincides with the empty change of an earlier one exits 6, and must be repeated. The fix needs this release on the
leader and on the preparing replica.

**Tests.** `TestDelayedRecoveryHasNoEffectAfterCommittedDirectory`, `root.TestLeaderProposesNoRecoveryFromBeforeBarrier`.
