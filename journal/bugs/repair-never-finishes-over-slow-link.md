# A repair never finished over a slow link

**Found by** the control of `TestKnownBugCopyNeverEndsWhileCellOutgrowsIt`.

**Symptom.** On a link of 200 KiB/s, a follower behind the retained log failed every copy with "no response from the peer", even without writes.

**Cause.** A repair always requested 1 MiB at once. That outlasted the timeout of its call, and each repetition queued the same bytes again.

**Fix.** The batches of a repair start at 128 KiB, grow fourfold, and shrink to what arrives in 1 s.

**Cost.** Up to three more round trips at the start of a repair.

**Test.** `TestRepairFinishesOverSlowLink`.
