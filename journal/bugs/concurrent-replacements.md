# Two concurrent replacements left a dead voter in the group

**Symptom.** After two of five replicas had lost their disks, the group permanently kept one dead voter and one learner.

**Cause.** With learners B' and C', the plan removed B and then promoted the newest caught-up learner, C'. Removing C
requires its successor to be a learner, so no further step applied.

**Fix.** `PlanReplacement` does not promote a learner whose predecessor is still a voter.

**Tests.** `TestReplacementsConverge` runs the plan with random, repeated disk losses and random catch-up order, and requires
a full membership without retired nodes. `TestGroupOfFiveReplacesTwoLostDisks` does so in the simulation, whose random
faults lose one disk at a time.
