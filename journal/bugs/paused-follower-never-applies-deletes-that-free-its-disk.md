# A paused follower never applied the deletes that would free its disk

**Found by** independent testing of storage at 7ced745.

**Symptom.** Live data took one follower below a quarter of its reserve. All keys were then deleted, but it stayed there, and its cell stayed `degraded`.

**Cause.** The [pause](follower-outside-quorum-fills-its-disk.md) dropped deletes too. Ballast and history shrink only with the live table, and only free space ended the pause.

**Fix.** Every 5 s of a pause, the node asks its leaders for their status, which in every release has the size of each table. If the table of a leader is smaller
than the own one by more than 1/64, the backlog frees space. That follower then accepts entries down to 1/16 of the reserve, while the WAL has a spare segment.

**Failed attempt.** A paused follower copied the checkpoint of its leader once that was smaller than its own. But a leader with free space rewrites its history at
64 kB/s, so the checkpoint of 254 MiB of deleted data would have shrunk only after an hour.

**Still open.** Entries apply in order, so the puts that precede the deletes must fit. Otherwise the follower waits for space, a move, or a copy once it is behind the
retained log. A cell that needs it for its majority ends the pause. Removing the pause would not help: the same backlog then fills the disk and stalls the WAL of all groups.
Deletes that later puts have made up for do not end the pause either.

**Tests.** `simulation.TestPausedFollowerFreesDeletedData` and `TestKnownBugPausedFollowerNeedsSpaceForBacklogBeforeDeletes`.
