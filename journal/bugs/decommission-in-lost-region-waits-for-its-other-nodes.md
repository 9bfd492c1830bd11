# The decommission of a destroyed root voter waited for the other nodes of its region

**Found by** a run of the runbook on nine machines at 950d5e4, which then got `--no-wait`.

**Symptom.** After the loss of a region, `node decommission` of its root voter exited 1 after 30 s without progress. On real processes this showed only for the region of the
root's preferred leader; in another region of three or six nodes the command ended within 9 s.

**Cause.** That region also has a root learner. A member counts as lost only after `--replace-after`, so each plan promoted the learner, and no plan that promotes a node which is down is carried out.

**Fix.** If a voter is dead or being decommissioned, and the plan promotes a learner that is down, the root is planned again without such learners. The runbook has no `--no-wait`.

**Cost.** A learner that is only restarting at that moment is replaced, which takes one copy of the root.

**Test.** `TestNodesOfLostRegionAreDecommissionedOneByOne`.
