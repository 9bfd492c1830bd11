# A quick restart or a move shortened a TTL

**Found by.** An audit of the documented limits at 7bd288b.

**Symptom.** A cluster restarted within 2 s with its clocks 1.4 s ahead, and a TTL of 20 s ended after 18.9 s. A move to a region whose time was ahead
did the same.

**Cause.** The cell counted every distance of up to 2 s between two entries, even if no clock had measured it.

**Fix.** A new leader proposes the distance before its first entry as a step, unless it has followed a leader of its own region. After a leader of
another region, the step is at most the age of the last entry on its arrival.

The step is the first command of that leader's first entry. At 7437957 it was a later entry, and a leader that failed in between ended a TTL of 15 s after
14.3 s. To know the step then, the leader first applies the entries of its predecessors. A follower counts only an entry of the current term as that of its leader.

**Cost.** A restart of a majority lengthens TTLs by up to 2 s, and a move between regions by about a round trip. A new leader with unapplied entries
proposes one commit later, unless it has followed a leader of its own region in a cell with TTLs.

**Test.** `TestQuickRestartWithClocksAheadShortensNoTTL`, `TestMoveToRegionWithTimeAheadShortensNoTTL`, `TestLeaderLossAfterQuickRestartShortensNoTTL`.

**Failed attempt.** The first fix measured from the revision of the last entry instead of its time. `after_revision` puts that up to 1 s ahead, and
seed 8 of the move still ended a TTL 0.37 s early.
