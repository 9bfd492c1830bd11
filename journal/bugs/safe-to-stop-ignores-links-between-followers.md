# `safe-to-stop` ignored the links between the remaining voters

**Found by:** independent testing of network faults at 7bd288b.

**Symptom:** With the link between two followers down, their leader was `safe to stop`. After its stop, every put was refused.

**Cause:** The check counted the voters that the leader and the observer reached.

**Fix:** Each node reports the voters that it does not reach. Stopping a leader needs a majority in which all reach each other. A node also
reports the groups in which it votes, so a leaderless group counts even if the directory lacks its last move.

**Cost:** Larger placement reports. A link between two nodes of 7bd288b is still assumed to work.

**Test:** `TestStopNeedsConnectedMajority`.
