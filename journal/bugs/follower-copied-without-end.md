# A follower copied checkpoints without end

**Found by** `TestRowsAreStoredOnceThroughFaultsAndSplits`, in seed 3 of its first four.

**Symptom.** After a partition, a follower installed a copied checkpoint of two cells every 250 ms for over 30 s, and never followed their logs.
The cells kept serving from two replicas. No answer was wrong.

**Cause.** After installing a copy, a follower waited for the leader's next heartbeat. If the cell wrote more than its share of the retained log
in that interval, the entries after the copy were gone again. The simulation retains only about 3 KiB per cell, and batches of rows were the first load to
exceed that. A node retains 1 GiB in all, which an import into few of many cells could exceed likewise.

**Fix.** The follower prompts a probe as soon as it has installed the copy. Seed 3 had installed 883 copies when it failed; the four seeds
now install 139 in all, and pass unchanged.

A cell that exceeded its share during the copy itself still repeated it: with 100 groups on a node that share is 10 MiB, half a second of a cell at 100,000 writes/s.
Groups that are being copied now divide a second budget among themselves alone. In `TestCopyOfBusyCellConverges` the follower had installed 4 and 5 copies in 5 s, and now installs one.

`TestStalledCheckpointCopyTimesOut` failed after the fix. It stalled the follower when the first copy was already complete, and so depended on a
second copy, which is no longer needed. It now stalls the first copy, and also requires that none is installed during the stall.
