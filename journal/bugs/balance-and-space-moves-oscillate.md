# Moves for balance and for space reverted each other

**Found by:** independent testing of splits and balancing at 7bd288b.

**Symptom:** A constant load beside one large cell caused about 100 moves in 300 s, and 1% of the puts were refused.

**Cause:** The memory of a node included unflushed history and retry results, and the size of a cell did not. A cell of 0.3 MB took 16 MiB
on its target, which then evicted a cell.

**Fix:** Replicas report that memory. A move for balance or space needs a target that has room while all its cells are at their peaks of the
last 80 s. Repairs, rules and decommissionings do not. A cooldown was rejected, because it only slows the cycle.

**Cost:** Cells rarely peak together, so a node near its budget gets fewer cells than it could hold.

**Test:** `TestBalanceDoesNotRevertMovesForSpace`.
