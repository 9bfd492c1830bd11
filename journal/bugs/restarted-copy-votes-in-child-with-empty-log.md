# An accepted copy voted in a child with an empty log

**Found by** independent testing of the open leads at d9c6eaa.

**Symptom.** A node started twice on a copy from before it had a replica. It then elected a lagging replica of a child, and an acknowledged put was
lost.

**Cause.** A copy is accepted once the replicas on it have recovered, here at once. After the next start, a message created the node's former replica
of the child again, and one reply admitted it.

**Fix.** The identity file records that a copy was accepted. On such a disk, a child without a checkpoint needs every voter and takes their floors,
unless an intact parent shows that the disk never had it. Its first checkpoint must reach the floor. Waiting with the acceptance for a current
directory was rejected on paper, because the directory learns of moves and splits late.

**Cost.** A new optional field in the identity file. A node that was once copied, and that gets a child without its parent, needs all voters of that
child.

**Tests.** `TestAcceptedCopyDoesNotVoteInLostChild`.
