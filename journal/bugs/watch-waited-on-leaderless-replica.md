# A watch waited on a replica without a leader

**Symptom.** With the link between a leader and one follower cut, a watch on that follower's node took over 2 s to deliver a write.

**Cause.** After the first failed poll, the rotation among the voters selected the local replica again. Each such poll waited 1.5 s for an entry that could not arrive.

**Fix.** The rotation skips the local node, and a replica without a leader answers waiting polls on its next tick.

**Test.** `TestWatchLeavesReplicaWithoutLeader` requires each delivery within 1 s.
