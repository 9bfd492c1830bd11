# `recover` reports `no_source` for a child whose keys a stale parent holds

**Found by** a review of the selection of sources at c5dc526, and reproduced in the simulation in 20 of 20 seeds. It was not run on real processes.

**Symptom.** One mirror is down during a split. Another applies the split, and a rule then removes its replica of the child. After the loss of all voters, `recover` continues the parent from the second
mirror, and reports `no_source` for the child. The first mirror has the keys of the child as of the split. `--allow-empty` would start the child without them.

**Cause.** A child without a replica gets its keys only from the source of its parent, which splits in the new epoch. Every other replica of the parent is fenced.

**Failed attempt.** The plan preferred the replica with the fewest splits as the source of the parent. The recovery then lost an acknowledged write to the parent that the second mirror held, so it
only moved the loss.

**Fix.** Any replica whose range includes the child is a [donor](../recovery-sources.md).

**Test.** `TestStaleParentGivesKeysToChild`.
