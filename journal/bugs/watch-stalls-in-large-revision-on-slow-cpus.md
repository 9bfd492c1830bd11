# A watch stalled in a large revision on very slow CPUs

**Found by** a simulation of a watch whose nodes are short of CPU.

**Symptom.** Nodes process 4 MiB/s for half of the time, and a revision has 10 MiB. A watch got no change for up to 9 s, while the Go client leaves a node after 4 s.

**Cause.** One part of 1 MiB took up to 4 s there, and the first page of a revision needs 2 MiB of parts, so that a transaction below that stays whole.
The node reported no progress meanwhile, and counted the whole time as one unanswered read.

**Fix.** A cursor sizes its parts by their duration, from 128 KiB up. Each part counts as an answer of the cell, and the watch reports `queued` while it collects them.
A peer honours the size from `FeatureLevelExtendedState` on.

**Cost.** A revision above 256 KiB takes a few more reads. A watch still needs nodes and links that pass 128 KiB, or its largest value, within 4 s.

**Test.** `TestWatchOnVerySlowCPUsAdvancesThroughLargeRevision`.
