# An etcd watch without a start expires when a partition outlasts the retention (open)

**Found by.** Independent testing of watches at 9c7b535.

**Symptom.** A watch that includes a cut-off cell, and that was created before the partition was as old as the retention, fails with `ErrCompacted` at that age. 7437957 keeps it, but could miss writes.

**Cause.** The header of such a watch is the position of the silent cell. The node ends the stream at each stall, and the client resumes all cells from that header.

**State.** No fix was tried. The node could resume the watch within its stream after every stall.

**Test.** `TestKnownBugEtcdWatchWithoutStartResumesFromExpiredHeader` shows the failing resumption, but not the stall that causes it.
