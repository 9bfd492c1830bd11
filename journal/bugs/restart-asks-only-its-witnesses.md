# A restarted node asked only its witnesses

**Found by.** A review of [the limits](../limits-of-the-promises.md) against the requirements, at ae64f4ee.

**Symptom.** A node verified a rolled-back disk, or started without a recovery of its groups, although a reachable node knew of it. It was shown with three endpoints in a simulated network.

**Cause.** It asked only the root replicas, one remote node and the nodes from which its disk records a message. A rolled-back disk lacks its later peers, and any survivor knows a recovery.

**Fix.** Once a witness has been silent for half of the timeout, the node asks all others.

**Cost.** A start with a silent witness contacts every node of the cluster. It takes no longer.

**Test.** `TestVerificationAsksOtherNodesWhileWitnessIsSilent`.
