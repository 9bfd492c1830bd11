# No replica left a full node while a zone was down

**Found by:** independent testing of splits and balancing at 7bd288b.

**Symptom:** With one zone down, two full nodes refused puts for 120 s, while the empty nodes that had joined their zones got no replica.

**Cause:** A move for space needed all voters of its cell to be live, like a move for balance.

**Fix:** A move for space needs only a leader, like a decommissioning. It is cancelled if the lost voter can be replaced.

**Cost:** During joint consensus such a cell needs three particular nodes instead of two.

**Test:** `TestFullNodeGivesUpReplicasWhileZoneIsDown`.
