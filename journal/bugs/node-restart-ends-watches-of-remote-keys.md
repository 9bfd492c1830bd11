# The stop of a node ended watches of remote keys

**Found by.** Independent testing of watches at 7bd288b.

**Symptom.** A third of 10,000 watches of another region ended with "the watch has made no progress".

**Cause.** Each resumed watch read a page of its own, 128 at a time, which is 900 per second at a round trip of 140 ms.

**Fix.** While all read slots are taken, a new subscription of one cell that is at most 15 s behind joins a separate tail of that cell, so one poll serves all of them.

**Cost.** That tail reads up to 15 s of the cell again, outside the throttle.

**Watches that read their own pages.** Those are further behind, span several cells, or are far ahead of the others in a busy cell. At 7437957 the
Go client gave them up after its timeout: 22,257 of 30,000 that were 17 s behind, at a round trip of 140 ms. Their updates now have `queued` set while
they wait for a read slot and some read has succeeded within a second, and the client keeps waiting. All 30,000 then caught up, in 34 s.

**Test.** `TestManyRemoteWatchesResumeTogether`, `TestWatchesReportTheirWaitForReadSlots`, `TestQueuedWatchKeepsItsTurn`.
