# `changes` over many cells failed on busy nodes

**Found by.** Independent testing of watches at 7bd288b.

**Symptom.** A feed of 2,400 cells reported "no reachable replica" for a replica on its own node.

**Cause.** A cursor that waited for a read slot or the throttle counted as a silent cell, and each retry started again with all cells.

**Fix.** Only failed and unanswered reads count. While cursors wait, the node sends a response without progress every 3 s. The Go client keeps the attempt alive on it, and does not yield it. At 7437957 it did not restart its timeout either, so the feed was not resumed if the busy node then failed. It now does so in three attempts without progress: with no limit, a feed with one dead cell would be retried without end.

**Cost.** Other clients see those empty responses.

**Test.** `TestChangeFeedFailsOnlyForUnansweredReads`, `TestChangesOmitsHeartbeats`, `TestChangesResumesAfterHeartbeatsButNotWithoutEnd`.
