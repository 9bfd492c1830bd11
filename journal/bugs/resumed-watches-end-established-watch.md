# Resumed watches ended an established watch

**Found by.** Independent testing of the fix 1373983. No release has the bug.

**Symptom.** When 400 watches of a busy remote cell resumed from 12 s ago, an established etcd watch on that node ended with "no leader".

**Cause.** The resumed cursors joined the tail of the cell, which polls from the lowest position of its members. The position of the other members did not rise for 7 s, which counts as a silent cell.

**Fix.** Resumed cursors share a separate tail, and join the up-to-date one after its last page. One that has waited 500 ms for members at lower positions reads its own pages.

**Cost.** A second poll per cell while watches resume.

**Test.** `TestResumedWatchesDelayNoWatchAtHigherPosition`.
