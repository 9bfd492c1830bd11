# A cell with a live majority waited for the dead source of a copy

**Found by** independent testing of consensus at dcb06f4. A regression of 5415d63.

**Symptom.** The leader of three voters was killed 45 s into the copy that a follower fetched from it. The other two accepted no write for 46 s, against 7 s in a30d092.

**Cause.** An interrupted copy waited for its source as long as it had taken, up to a minute, even if no quorum existed without the receiver.

**Fix.** The wait is at most 3 s unless the live voters form a quorum without the receiver and the source. The source does not count even if its node is live, because
its disk may be stalled.

**Cost.** The outage can be 3 s longer than in a30d092. The copy for one of three voters starts again if its source is away for over 3 s and the other voter is selected.

**Test.** `TestCopyThatQuorumNeedsLeavesDeadSource`.
On real processes, with the link at 2 MiB/s and the kill after 35 s, the outage was 3.8 s.
