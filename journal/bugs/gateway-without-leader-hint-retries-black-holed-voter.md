# A node without a leader hint sent every retry to the voter behind an MTU black hole

**Found by** independent testing of the leadership fixes at 12cc1c2.

**Symptom.** All large puts through a node without a replica failed, although the cell had a working leader.

**Cause.** The first attempt took the first live voter, and the client gave up before the second.

**Fix.** The first attempt prefers a voter without a failed channel.

**Cost.** None.

**Tests.** `TestFirstAttemptAvoidsVoterWithFailedChannel`.
