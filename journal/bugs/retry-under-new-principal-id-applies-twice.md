# A retry took effect twice after a recovery of the root changed its principal's ID

**Found by** a review of the scoping of request IDs at c5dc526, and then reproduced on three processes.

**Symptom.** A principal got its first grant while one root voter was down, and incremented a counter. The root was recovered from that voter, the grant was set again, and the other two
nodes returned with the cell. The retry of the increment, with the same request ID and deadline, raised the counter again (I9).

**Cause.** A node hashes each request ID with the ID of its principal. The second grant gave the principal a new ID, so the retry did not find the stored result.

**Fix.** For a principal whose ID is from a recovered root, a node refuses each write whose deadline is at most 65 s after the last recovery of the root. That is the latest deadline that a node
stopped before the recovery can have accepted. The refusal is `UNAVAILABLE`, so a client that has had an unknown attempt reports an unknown outcome. Grants, revocations and restores of leases are
checked too.

| Option | Result |
| --- | --- |
| Hash the name instead of the ID | Rejected: during an upgrade, two attempts through nodes of different releases would have different hashes. |
| Look up the result under the former ID | Rejected: that ID is unknown until a lost node returns, and the cell can outlive all such nodes. |
| Check only the principals of the last epoch | Rejected: a second recovery within 65 s would end the protection. |

**Cost.** Such a principal cannot write with a request ID, as the Go client does, until 65 s less its timeout after each recovery of the root. That also happens once when a cluster whose root
was recovered earlier enables `FeatureLevelCheckedState`, because the directory then records that time as the time of the recovery. Principals from before the first recovery are not affected.

**Limits.** Below `FeatureLevelCheckedState`, and through a node of an earlier release, nothing is refused. The bound also assumes that the nodes with the lost ID had stopped before the recovery, and that their time was not ahead.

**Open.** A node that is only cut off keeps the lost ID, and accepts deadlines beyond that bound.
`TestKnownBugRetryUnderLostPrincipalIDAppliesTwice` shows the second effect in the simulation, with the access layer applied to the directory of each node.

**Tests.** `tests.TestRetryUnderNewPrincipalIDHasNoSecondEffect`, `access.TestNewPrincipalIDRefusesDeadlinesFromBeforeRootRecovery`.

**Later.** [Bound identities](../bound-identities.md) replaced this design after 14cca3b, and its expected-failure tests became ordinary ones.
