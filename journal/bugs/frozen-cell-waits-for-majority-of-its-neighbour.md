# A cell that is frozen for a merge waits for the majority of its neighbour

**Open.** Found by independent testing of open leads at a6f3282a.

**Symptom.** Two voters of the left cell were killed during a merge. The right cell kept its majority, but refused puts and gets until the left one had a majority again.

**Cause.** Only the log of the left cell decides a merge. The right cell cannot tell an unreachable neighbour from one that has committed the merge and accepts writes of its keys.

**Options.** These were examined in the code, and none was implemented.

- A timeout of the freeze gives the keys two owners.
- A decision by the root makes both cells wait for the root instead, which the steps of a merge avoid.
- Moving both cells to the same nodes before the freeze gives them one majority. It needs a placement step, and has to suspend the replacement of their replicas until the merge ends.

**Test.** The script of this name in `tests/knownbugs/testdata`.
