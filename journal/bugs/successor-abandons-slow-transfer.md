# The successor of a slow transfer discarded its votes

**Found by** `TestFlowControlUnderOverload` at 256 KiB and ten times the load, after an unrelated task had changed the schedule of seed 1.

**Symptom.** A transfer of leadership ended in an election, 190 ms later than necessary.

**Cause.** The successor repeated its campaign after 200 to 400 ms, like any candidate. Its votes took 320 ms on the saturated nodes, and a new pre-vote discards them.

**Fix.** That delay resolves split votes, which a transfer cannot have. The successor keeps its term for the leader timeout. The other voters campaign as before.

**Cost.** If the vote requests of a transfer are lost and no other voter can win, the group has no leader for 1.5 s instead of 0.4 s.

**Tests.** The script `election/slow_transfer`, and the same test.
