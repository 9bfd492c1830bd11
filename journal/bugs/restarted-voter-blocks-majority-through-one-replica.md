# A restarted voter blocks a majority that is connected through one replica (open)

**Found by** independent testing of consensus at dcb06f4. a30d092 has it too.

**Symptom.** Of five voters, D and E are down, and A and B reach C but not each other. The cell serves until A restarts on its intact disk. It then accepts no write until a link or a node returns.

**Cause.** Rule 1 of `multiraft/admission.go`: A needs replies from two other voters, and reaches only C.

**Why the reply of C cannot suffice.** Let B lead, and commit entry 20 on A, B and D. A then restarts on a disk that is rolled back to entry 19, and reaches only C, which has seen
nothing of entry 20. If C alone admits A, then A, C and E can elect C, and the entry is lost. For A and C, that start is identical to the one in the symptom. Only B can tell them apart.

**What could fix it.** C could relay the query and B's check of the disk. That is safe in principle, so this outage is the price of rule 1 only while witnesses need direct links. The challenge, proof and
stamps of package `peer` are all bound to a direct sender, so it needs new peer messages in the code that enforces I10. That was not attempted: the outage takes two dead nodes, a dead link and a restart, and an error there loses writes.

**Test.** `TestKnownBugRestartedVoterBlocksMajorityThroughOneReplica`.
