# No node found a root that was recovered from a fenced replica

**Found by** independent testing of recoveries after a30d092, which has it too.

**Symptom.** The source of a recovered root was lost while it was the only voter. `recover --root --replace-source` started another root, but all calls to it failed, even after restarts.

**Cause.** A node asks only the root replicas of its directory, which listed only the first source.

**Fix.** The node of a root leader adopts its directory if that has a later epoch. A node with a pending recovery of the root asks its source for that directory, and any node whose call
to the root fails asks another node in turn.

**Cost.** One small call per failed synchronization.

**Test.** `TestNodesFindRootThatWasRecoveredFromFencedReplica`.
