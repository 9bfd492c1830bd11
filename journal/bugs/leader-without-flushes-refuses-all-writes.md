# A leader whose flushes failed refused all writes, and kept its role

**Found by.** Independent testing of storage at a6f3282a.

**Symptom.** On a disk without free inodes, the leader refused puts and deletes from 128 MiB of unflushed history on. `status` had no warning.

**Cause.** A leader yielded only while its apply was paused. An established leader never pauses; it refuses proposals.

**Fix.** Refusing for the backlog counts as waiting for a checkpoint, so the leader yields once one has failed or taken 10 s. A voter whose last checkpoint has
failed does not get the role back, and its node warns `failing_flushes`. Free inodes do not count as space: that would make the cells of the node refuse puts.

**Cost.** The replica lags until an operator frees inodes or removes the node.

**Test.** `TestEstablishedLeaderWithFailingFlushesYields`.
