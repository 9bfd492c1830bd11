# A watch stalled in a large revision on very slow CPUs

**Found by** a simulation of a watch whose nodes are short of CPU.

**Symptom.** Nodes process 4 MiB/s for half of the time, and a revision has 10 MiB. A watch got no change for up to 9 s, while the Go client leaves a node after 4 s.

**Cause.** One part of 1 MiB took up to 4 s there, and the first page of a revision needs 2 MiB of parts, so that a transaction below that stays whole.
The node reported no progress meanwhile, and counted the whole time as one unanswered read.

**Fix.** A cursor sizes its parts by their duration, from 128 KiB up. Each part counts as an answer of the cell, and the watch reports `queued` for 5 s after each new one.
A peer honours the size from `FeatureLevelExtendedState` on.

**Cost.** A revision above 256 KiB takes a few more reads.

**What remains.** At 3 MiB/s for half of the time, the flush, the merge and abandoned polls keep a replica from answering even the first part within 4 s
(`TestKnownBugWatchStallsWhileEachReadOfReplicaTimesOut`). A delay before parts grow again did not help. Polls of at most 2 MiB passed that speed but not 2 MiB/s, and would make
all watches of a cell read more revisions by themselves. Reporting `queued` before any part has arrived would keep a watch on a dead replica from ever failing.

**Test.** `TestWatchOnVerySlowCPUsAdvancesThroughLargeRevision`.
