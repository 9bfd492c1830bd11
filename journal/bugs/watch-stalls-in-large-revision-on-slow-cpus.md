# A watch stalls in a large revision on very slow CPUs

**Found by** a simulation of a watch whose nodes are short of CPU.

**Symptom.** Nodes process 4 MiB/s for half of the time, and a revision has 10 MiB. A watch gets no change for up to 9 s, while the Go client leaves a node after 4 s.
It advances at the 50 MiB/s of `smallMachine` under the same quota.

**Cause.** One part of 1 MiB takes up to 4 s there, and the first page of a revision needs three parts, so that a transaction below 2 MiB stays whole.
`isQueued` reports no progress while a read runs.

**State.** Open; no fix was tried. A cursor could report each successful part as `Queued`, but a single part would still be near both timeouts of 4 s.

**Test.** `TestKnownBugWatchOnVerySlowCPUsStallsInLargeRevision`.
