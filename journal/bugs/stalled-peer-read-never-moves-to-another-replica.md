# A stalled read of a peer never moved to another replica

**Found by.** Independent testing of slow disks at 7437957.

**Symptom.** With stalled reads on one replica, every snapshot read, `history` and `changes` failed through a node that had no replica of that cell.

**Cause.** The first attempt always selected the same peer, and the second followed after 4 s. The client had given up by then, and its retry was a first attempt again.

**Fix.** A node avoids a peer while a read from it is older than 1.5 s, and for 10 s after such a read. A refusal by the stalled node would not have covered a slow link.

**Cost.** While a stall lasts, about one call in 14 s still waits for it. A read may cross regions although a slow mirror is nearer.

**Test.** `TestStalledReadOfPeerMovesToAnotherReplica`.
