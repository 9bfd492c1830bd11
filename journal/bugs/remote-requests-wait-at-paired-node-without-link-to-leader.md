# Requests from other regions waited at a paired node without a link to the leader

**Found by.** Seeds 1 and 2 of `TestRandomBrokenLinks` at ae64f4ee.

**Symptom.** A link between two zones of the leading region was broken. Writes from other regions to a cell with voters across regions took 2 to 5 s, and failed with a shorter timeout.
With five voters, reads did too.

**Cause.** The paired node kept the write, and retried it on the other voters, which refuse it. Only then did the origin try another paired node. A paired node that was itself a voter
let reads wait at its own replica, which had no leader.

**Fix.** After one failed attempt, a paired node returns a write at once if the leader is in its region and does not answer it. A node tries its own replica last once that has lost its leader.

**Cost.** During the failover of such a cell, the retries of a remote write cross between regions. Behind the broken link, the slowest simulated request took 1.04 s.

**Test.** `TestRemoteRequestsLeavePairedNodeWithoutLinkToLeader`, `TestRandomBrokenLinks`. It has not been reproduced on real processes.
