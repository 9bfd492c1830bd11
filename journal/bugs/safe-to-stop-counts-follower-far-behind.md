# `safe-to-stop` counted a follower that was 30 s behind

**Found by:** independent testing of placement at 7bd288b.

**Symptom:** After an import with one slow disk, the other follower was `safe to stop`. The cell then committed nothing for 32 s.

**Cause:** A follower counted as caught up within 256 entries, whatever their size and age. Transfers of the leadership and the end of a
move used the same test.

**Fix:** The missing entries must also total at most 4 MiB, and be less than 2 s old.

**Cost:** A stop, a transfer or a move waits longer for a slow follower.

**Test:** `TestStopNeedsFollowerWithSmallBacklog`.
