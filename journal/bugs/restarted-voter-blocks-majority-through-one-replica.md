# A restarted voter blocks a majority that is connected through one replica

**Found by** independent testing of consensus at dcb06f4. a30d092 has it too.

**Symptom.** Of five voters, D and E are down, and A and B reach C but not each other. The cell serves until A restarts on its intact disk. It then accepts no write until a link or a node returns.

**Cause.** Rule 1 of `multiraft/admission.go`: A needs replies from two other voters, and reaches only C.

**Why the reply of C cannot suffice.** Let B lead, and commit entry 20 on A, B and D. A then restarts on a disk that is rolled back to entry 19, and reaches only C, which has seen
nothing of entry 20. If C alone admits A, then A, C and E can elect C, and the entry is lost. For A and C, that start is identical to the one in the symptom. Only B can tell them apart.

**Fix.** C relays the query of A and the reply of B. A relayed message keeps the header of its origin, and passes the same code as a direct one. B thus challenges the new start of A,
stops a rolled-back disk, and from then on drops delayed messages of the earlier start. The rules of admission are unchanged.

**Cost.** One new kind of peer message, which release 0.4 drops, so all three nodes need this release. A waiting replica sends relayed queries four times a second.

**Tests.** `TestRestartedVoterIsAdmittedThroughOneReplica` and `TestRollbackIsDetectedThroughRelay`.
