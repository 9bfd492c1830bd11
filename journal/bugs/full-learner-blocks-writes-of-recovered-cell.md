# A learner that could not finish its copy blocked the writes of a recovered cell

**Found by.** Independent testing of recoveries at 7267161.

**Symptom.** A recovered cell refused all writes, although one new replica was complete. The other one had too little disk space, or a stalled disk. A cell of five
stayed at one or two voters in the same way.

**Cause.** A change of membership waited for all its learners, and was cancelled only if one was silent for 10 s, or after 30 minutes. The next attempt selected the same nodes.

**Fix.** Three rules apply to a change that only adds voters to a recovered group.

- 2 s after the first learner has caught up, joint consensus starts with those that have, and removes the others. The change is cancelled only if all have failed.
- A learner whose copy does not fit stops answering a sole voter, which then selects again after 10 s. Otherwise a node that starts later would wait for 30 minutes.
- Each attempt ranks the nodes of a zone in another order. This replaces the rule that a repeated attempt adds one node.

A cell with one voter still accepts no write.

**Rejected.** Promoting the incomplete learner too would keep its copy, but a voter that was never created counts as a rollback of its disk.

**Cost.** A learner that finishes over 2 s after the first repeats its copy, while the cell already accepts writes.

**Tests.** `TestRecoveredCellGrowsWithoutFullLearner` and `TestRecoveredCellOfFiveGrowsWithoutFullLearner`.
