# A cell stalled for 3 s in every 33 s beside a paused follower

**Found by** a review of [the pause of a full follower](follower-outside-quorum-fills-its-disk.md).

**Symptom.** While one follower was paused for its disk, and only the leader could not reach the other, deletes stalled for 3 s in every 33 s.

**Cause.** The paused follower saw two live voters with space. It learned that the leader needed it only from a stall of the commits, and paused again 30 s later.

**Fix.** The heartbeat to a full follower states that the leader reaches no majority with space without it. The follower then accepts entries for 2 s. The leader
refuses puts under the same condition, so the follower gets only its backlog and the deletes. The detection of stalls remains for a leader of an earlier release, and for a voter that is live but acknowledges nothing.

**Cost.** That heartbeat has one more byte, which earlier releases reject, so it needs `FeatureLevelCorrectedApply`.

**Test.** `simulation.TestPausedFollowerResumesWithoutStallWhileLeaderNeedsIt`.
