# A move to the mirror region deleted every replica outside it

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** For 7.5 s after the voters of a cell had moved to its mirror region, it had no mirror. The loss of that region lost all 40,000
rows.

**Cause:** The move promoted the mirror and removed all former voters. A later round copied a new mirror from the start.

**Fix:** The former leader becomes a mirror in the same change, if its region is listed or the cell would otherwise be in fewer regions than
its rule names. The change waits until that replica is caught up. Every release can apply such a change, because the root uses it.

**Cost:** A former voter keeps its memory and disk space until the listed mirrors exist.

**Test:** `TestMoveToMirrorRegionKeepsRemoteReplica`, and the invariant `checkRegionCount`.
