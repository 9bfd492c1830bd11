# New mirrors were copied at the floor of the throttle

**Found by:** runs of the recovery runbook under load, before 7bd288b.

**Symptom:** Saturated nodes copied new mirrors at about 1 MiB/s, so cells stayed exposed to the loss of their region for minutes each.

**Cause:** A mirror's copy counted as a move, although it adds redundancy.

**Fix:** `transfer.ClassMirror` is limited only by `--move-bandwidth`. Treating mirrors as repairs was rejected, because lost voters would
wait for their slots.

**Cost:** New mirrors compete with foreground requests, at up to `--move-bandwidth` for each receiver. The effect on latency was not
measured.

**Test:** `TestCopyWaitsForNoSlowerClass`, `TestMirrorDoesNotWaitForBackgroundWork`.
